# Libraries' defaults refused good clients, and took unfit keys

Part of `libraries/by-reading`, by the model tester of libraries. [The rest](by-reading.md) is listed apart. Tests are in `crates/roost-cli/tests/cluster`, unless named otherwise.

| What happened | Cause | Fix | Test |
|---|---|---|---|
| HTTPS refused TLS 1.2, and payments never offered it | rustls's `tls12` feature was off | It is on. Links name TLS 1.3, and keep to it | `https_serves_a_client_of_tls_1_2`, `a_payment_server_may_speak_tls_1_2` |
| Every payment failed if the server's first address dropped packets | hyper's connector waited for it, past the attempt's 3 s | Larkspur starts another address every 250 ms, and takes the first to connect | `a_payment_reaches_its_servers_second_address` |
| 101 short headers got a bare 431 | hyper allows 100 | 1,000, which the manual states | `a_request_may_have_a_thousand_headers` |
| A node whose name had only IPv6 addresses was never reached | `init` wrote `0.0.0.0` for a name | It writes `[::]`, which a node opens for both families, or for IPv4 if the kernel has no IPv6 | `a_node_that_is_known_by_a_name_listens_on_ipv6_too` reads the setting. None binds it, or runs without IPv6 |
| A secret that its group could read was accepted | The mask was `0o007` | `0o077` | `a_secret_that_its_group_can_read_is_refused` |
| An RSA key for encryption or PS256 verified RS256 tokens | `use`, `alg` and `key_ops` were ignored | Such a key cannot be added | `unfit_keys.rs` |
| An RSA key whose `n` began with a zero byte verified nothing | ring refuses that byte | It is stripped before each check | `an_rsa_modulus_may_begin_with_a_zero_byte`, in `roost-node` |

**Not taken.**
- A connect timeout for payments. hyper divides it among the addresses, so 2 s over eight of them leaves 250 ms each, and a healthy server across an ocean would always fail.
- As many headers as fit in 64 KiB, about 16,000. hyper sets aside 64 bytes for each possible one at every request. Past 1,000 the 431 still has no body.
- Checking a stored key's `use` at each token. An upgrade would then lock out a tenant whose key works today, so keys that were added earlier stay trusted until they are removed.

**Cost.** Setting `max_headers` moves hyper's table from the stack to the heap. Its manual puts that at about 5% of its own speed; it was not measured here. A node whose key its group can read no longer starts, and says which `chmod` to run.
Folders that exist keep their `0.0.0.0`. A new node that is known by a name is also open on IPv6, which a firewall must allow for.
