**Open.** Small mismatches with HTTP, TLS and the formats of keys.

Covers `libraries/by-reading`, but for its [alerts](alerts-silent-at-default-scrape.md), [the unit and signals](unit-and-early-signals.md) and [what is fixed of TLS, keys and addresses](library-defaults.md). Found by the model tester of libraries, mostly by reading. Each test's name begins with `known_bug_`.

| What happens | Cause | Test |
|---|---|---|
| Payments need a public authority | The roots are built in | None |
| A node makes at most about 470 payments a second to one address (worked out, not measured) | Each takes a lookup and a port. Reuse was given up since a second answer could pass for the next charge's | None: it would measure speed |
| `Json` refuses a member named `$serde_json::private::RawValue` | It is checked by way of `Value`. Once stored, it would fail every reader that uses `Value`, as TypeScript apps and 0.3.0 do. The name is built into `serde_json`, so refusing it is the safe behaviour | `a_json_argument_may_have_a_member_of_any_name` |

The report also says that the unit does not wait for the clock. It is ordered after `time-sync.target`, which waits only if the machine enables a service such as `systemd-time-wait-sync`.
