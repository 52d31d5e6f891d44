# The Rust client took a proxy's `GOAWAY` for a failure

**Open.** Found by a model tester of the clients, in two runs of two on real processes.

**How it showed.** nginx ends an HTTP/2 connection after 1,000 requests. Up to 26 of 5,500 POSTs then failed as `Unknown`, and over 80% of reads went to a second gateway.

**Cause,** by reading. `Link::poll_part` and `Http::send_on` treat `REFUSED_STREAM` as any other reset.

**To try.** Send such a stream again on a new connection, and blame no gateway. No fix has been tried, and it has no test.
