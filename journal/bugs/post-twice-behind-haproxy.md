# Behind HAProxy, the Rust client sent a POST twice

A model tester of the clients found it. [Our fix for nginx](nginx-goaway-fails-posts.md) caused it, and 0.3.0 does not have it.

**How it showed.** With HTTP/2 to HAProxy 2.6 and a node that was killed, ten POSTs to a route all succeeded, and made twelve purchases.

**Cause.** RFC 9113 says that a stream which is reset with `REFUSED_STREAM` has not been processed, so the client sent such a request again. HAProxy gives that code for a request that it has passed on, if its server goes away before answering. We had checked the standard, and only one proxy.

**Fix.** Only a stream that a `GOAWAY` has left out, or that was never sent, counts as not taken. nghttp2 closes both kinds with the same code, so the client notes which streams the peer has reset by name.

**Cost.** A POST whose stream was truly refused has the outcome `Unknown`, as in 0.3.0.

**Test.** `a_post_whose_own_stream_is_refused_is_not_sent_again`. Its first form passed without the fix, since the repeat went to the same mute connection.
