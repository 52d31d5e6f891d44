# The Rust client closed its WebSocket during a slow upload

**Open.** Found by a model tester of the clients, in two runs of two on real processes.

**How it showed.** A call of 250 KB over 20 KB/s lost each socket after 10 s, and ended as `Unknown`.

**Cause,** by reading. The socket's ping waits behind the upload, which its check for silence does not allow for.

**To try.** Give sockets HTTP/2's allowance. No fix has been tried, and it has no test.
