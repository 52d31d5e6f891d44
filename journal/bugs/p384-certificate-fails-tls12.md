# The Rust client could not reach a TLS 1.2 proxy with a P-384 certificate

Found by a model tester of the clients, in two runs of two on real processes.

**How it showed.** The handshake with nginx failed, where that of curl passed. TLS 1.3 and other keys worked.

**Cause.** `roost_tls::provider` leaves that group out for nodes' sake. Under TLS 1.2, OpenSSL wants the client to offer the certificate's curve.

**Fix.** Whatever calls servers that need not be nodes offers the group: the Rust client, a backup's store, and an effect's `fetch`. Nodes still lack it, so it is never chosen with one.

**Test.** `a_handshake_offers_the_curve_of_a_p384_certificate`, which failed without the fix. The other two callers were changed by reading.
