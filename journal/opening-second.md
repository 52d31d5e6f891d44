# The opening second

**Problem.** When 15,000 buyers connected to one node within a second, under an RSA certificate, 71 to 81% got 429 after their handshake. So did half of the calls of
clients who were connected already. Handshakes ran among the connections' tasks. A signature takes 0.6 ms, so the run queue stood for seconds, and that queue's delay
is what sheds calls. The node paid for each buyer and then turned it away.

## Options

| | |
|---|---|
| One handshake for each pass of a client thread | Not built. A node of four cores has one client thread, so the crowd would need 17 s, and every call would wait for a signature on its way in and out |
| A bound on handshakes in flight | Not built. Clients that stall in the middle would hold all the places |
| **Threads of lower priority, which bound only the signing** | Built. A client waits in line once its hello has arrived, and holds no place while the node waits for it |
| Those threads under `SCHED_IDLE` | Connected clients' p99 was 10 and 14 ms, against 19 and 11 at niceness 5: no difference that we could show. A busy machine would then shake no hands at all |

Handshake threads alone would only move the storm. They finish thousands of connections a second, and each then costs a client thread about 0.15 ms for its set-up, its token and its first call.
So a client thread has a turnstile too, and takes three newcomers between two looks at its sockets. Accepting left the driver for the same reason.

The wait in line does not count against a client's ten seconds for its first request. A client that has closed its socket meanwhile gets no signature.

With both, the same 15,000 buyers all got 200. That run's times were lost before they were written down.

## Tickets

rustls kept 256 sessions in memory, so in a crowd nobody could resume. The choices for a key that all nodes have:

| | |
|---|---|
| A secret in the charter, or passed over links | A new secret to make, spread, replace and keep out of exports |
| **Derived from the certificate's private key** | Nodes behind one name have it already, and it changes with the certificate |

The usual objection to a lasting ticket key is that it opens recorded sessions. That holds for TLS 1.2, whose ticket has the session's secret. In TLS 1.3 rustls resumes only with a fresh
key exchange, and nodes take no early data, so the key lets a thief only pose as the node, which the private key does anyway. TLS 1.2 therefore keeps a random key in each process.
rustls does not say which version a ticket is for, so `version_of` reads it from the session, and a test holds rustls to that layout. We did not time a storm of resumed clients.

One test of the crowd hung at first, and we looked for a wake-up lost as the socket changed threads. The test's own client had not flushed: with tokio's budget spent, `write_all` only filled the TLS buffer.
