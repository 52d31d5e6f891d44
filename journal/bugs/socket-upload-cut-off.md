# The Rust client closed its WebSocket during a slow upload

Found by a model tester of the clients, in two runs of two on real processes.

**How it showed.** A call of 250 KB over 20 KB/s lost each socket after 10 s, and ended as `Unknown`.

**Cause.** The socket's ping waits behind the upload, which its check for silence does not allow for.

**Fix.** A frame of over 4 KB gets the time that a slow link needs, as on HTTP/2. By reading, HTTP/2 gave that to every body, so steady small writes kept a silent connection open. It now has the same threshold.

**Cost.** A dead socket that keeps getting large frames is left to TCP to close. Each call still ends at its own limit.

**Test.** `a_socket_stays_open_while_its_ping_waits_behind_an_upload`, which failed without the fix.
