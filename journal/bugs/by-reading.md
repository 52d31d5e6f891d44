**Open.** Small mismatches with systemd, HTTP, TLS and the formats of keys.

Covers `libraries/by-reading`, but for its [alerts](alerts-silent-at-default-scrape.md). Found by the model tester of libraries, mostly by reading. Each test's name begins with `known_bug_`. Those of the unit read its file, and run no systemd.

| What happens | Cause | Test |
|---|---|---|
| A node can start before its disk is mounted, on an empty folder | The unit has no `RequiresMountsFor` | `the_unit_waits_for_its_disk` |
| A removed node or a refused build restarts every second | `Restart=always` with no limit. A failed disk needs that, so tell the exits apart | `the_unit_gives_up_on_a_node_that_can_never_start` |
| SIGHUP ends a node in its first 10 ms or so, and SIGTERM kills it until its disk is open | The handlers are set late | `sighup_ends_no_node_that_is_starting` |
| A node whose name has only IPv6 addresses is never reached | `init` writes `0.0.0.0` for every name | `a_node_that_is_known_by_a_name_listens_on_ipv6_too` |
| Every payment fails if the server's first address drops packets | No connect timeout, so the attempt's 3 s end first | `a_payment_reaches_its_servers_second_address` |
| Payments need TLS 1.3 and a public authority | `tls12` is off, and the roots are built in | `a_payment_server_may_speak_tls_1_2`; none of the roots |
| A node makes at most about 470 payments a second to one address (worked out, not measured) | Each takes a lookup and a port. Reuse was given up since a second answer could pass for the next charge's | None: it would measure speed |
| HTTPS refuses TLS 1.2 | `tls12` is off. Links should stay at 1.3 | `https_serves_a_client_of_tls_1_2` |
| A half-closed client's write can apply with no answer | hyper's `half_close` is off | `a_client_that_half_closes_is_answered` |
| 101 short headers get a bare 431 | hyper's `max_headers` | `headers_are_limited_only_by_their_size` |
| `Json` refuses a member named `$serde_json::private::RawValue` | It is checked by way of `Value` | `a_json_argument_may_have_a_member_of_any_name` |
| A secret that its group can read is accepted | The mask is `0o007` | `a_secret_that_its_group_can_read_is_refused` |
| An RSA key that is marked for another use or algorithm verifies tokens | `use` and `alg` are ignored | `a_key_that_is_not_for_signatures_is_not_trusted_for_tokens` |
| An RSA key whose `n` begins with a zero byte is added, and verifies nothing | ring wants that byte stripped | None |

The report also says that the unit does not wait for the clock. It is ordered after `time-sync.target`, which waits only if the machine enables a service such as `systemd-time-wait-sync`.
