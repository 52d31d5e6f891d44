# The Rust client could not reach a TLS 1.2 proxy with a P-384 certificate

**Open.** Found by a model tester of the clients, in two runs of two on real processes.

**How it showed.** The handshake with nginx failed, where that of curl passed. TLS 1.3 and other keys worked.

**Cause,** by reading. `roost_tls::provider` leaves that group out for nodes' sake. Under TLS 1.2, OpenSSL wants the client to offer the certificate's curve.

**To try.** Keep the group in clients. No fix has been tried, and it has no test.
