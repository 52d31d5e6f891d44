# A client that half-closed got no answer

Found by the model tester of libraries.

**How it showed.** A client sent a whole write over HTTP/1.1 and closed its sending side. The write could apply, and no answer came.

**Cause.** hyper takes the end of the input for the client's leaving.

**Fix.** The node keeps that end from hyper until the answer has been flushed, or for 35 s. A body that is cut short gets only 5 s. With hyper's own `half_close`, a watcher that left would not be seen until a write to it failed.

**A fix that fell short.** The limit was first 5 s for all, which outlasts a call. But a route may take 30 s, and a model tester got no answer from one of 6 s.

**Cost.** A client that has really left looks the same, so its request is no longer dropped at once, and keeps its connection until its answer, for up to 35 s. Each request over HTTP/1.1 takes a lock four or five times that nothing else wants. Not timed.

**Tests.** `a_client_that_half_closes_is_answered` and `a_half_close_waits_for_the_slowest_route_unless_it_cuts_a_body`.
