# An HTTP/2 client that read nothing was never closed

Covers `clients/http2-non-reader-never-closed`, found by the model tester of clients.

**How it showed.** One user left 80 large answers unread on one connection, and made a small call every 20 s. After 50 s the connection was open, and a server's read of 400 KB got 429.

**Cause.** The promised 30 s was only `TCP_USER_TIMEOUT`. A client that reads its socket and gives no HTTP/2 window never sets that off. The budget that it filled was everyone's.

**Fix.** A user has [a share](../memory-shares.md) of 16 MiB. A large body also goes to HTTP/2 in pieces of 16 KiB, each of which tells its connection when it has been written. A connection with a piece on offer,
which has taken none for 30 s, is closed at the next sweep. Small answers do not renew that time.

**Considered.** A timeout in the body cannot work: hyper does not poll a body while it waits for window, and its task ends once the last chunk is queued. Resetting only the stream would spare a proxy's
other streams, but needs a handle that hyper does not give. While the socket itself is full, the time is left to the kernel, which may wake a writer only long after a slow reader has taken something.

**Tests.** `an_http2_client_that_takes_nothing_is_closed_and_gets_its_share_back`, which waits out the real 30 s, and `each_caller_keeps_only_its_share_of_answers_unread`. Both failed before the fix.

**Cost.** An allocation for each 16 KiB sent over HTTP/2, not measured. A client that pauses its only large download for 30 s loses its connection's other streams too. One that reads some streams and not others stays open,
within its caller's share. [An unread watch of small updates](unread-http2-watch.md) was fixed later.
