# A client that half-closed got no answer

Found by the model tester of libraries.

**How it showed.** A client sent a whole write over HTTP/1.1 and closed its sending side. The write could apply, and no answer came.

**Cause.** hyper takes the end of the input for the client's leaving.

**Fix.** The node keeps that end from hyper until the answer has been flushed, or for 5 s. With hyper's own `half_close`, a watcher that left would not be seen until a write to it failed.

**Cost.** A client that has really left looks the same, so its request is no longer dropped at once, and keeps its connection for up to 5 s. Each request over HTTP/1.1 takes a lock four times that nothing else wants. Not timed.

**Test.** `a_client_that_half_closes_is_answered`.
