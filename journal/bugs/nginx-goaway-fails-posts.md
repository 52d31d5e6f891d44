# The Rust client took a proxy's `GOAWAY` for a failure

Found by a model tester of the clients, in two runs of two on real processes.

**How it showed.** nginx ends an HTTP/2 connection after 1,000 requests. Up to 26 of 5,500 POSTs then failed as `Unknown`, and over 80% of reads went to a second gateway.

**Cause.** `Link::poll_part` and `Http::send_on` treat `REFUSED_STREAM` as any other reset.

**Fix.** A request whose stream was refused, or that a closing connection never sent, has not run. It goes on that gateway's next connection, up to four times, and then fails as `NotApplied`. Watches and probes do the same. Trusting every refused stream [was a mistake](post-twice-behind-haproxy.md).

**Test.** `a_post_that_meets_a_goaway_goes_to_the_same_gateway_on_a_new_connection`, which failed without the fix.
