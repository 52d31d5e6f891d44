# Hand-written code that a library or an existing type might replace

A model's review of 0.4.0 listed code that seemed to repeat something. Each was compared with the source of its replacement.

| Code | Proposed | Result |
|---|---|---|
| Budgets in `ration.rs`, `cpu_quota.rs` and `watch/retries.rs` | `TokenBucket` | **Replaced.** All three kept "when the debt is paid" by the same arithmetic. They charge after the work, so the bucket gained `charge` and `debt`. No threshold changed |
| The retry budget in `roost-load` | `TokenBucket` | Kept. The crate depends on no other of Roost's, and is generic over its caller's clock. Ten lines would have cost it `roost-types` |
| `store/recent.rs` | `quick_cache` | It already is that. The rest is the encoding of a scan as a key, and the note that a range is empty |
| `log_queue.rs` | `tracing-appender` 0.2.6 | Kept, see below |

The log's queue exists so that a pipe that nobody reads cannot stop a node. `tracing-appender` fails in just that case: if its queue is full at shutdown, its guard reports so with
`println!`. Under systemd that is the same stuck socket, so the process would hang as it ends. It also bounds lines and not bytes, and only counts what it drops, where Roost's log says that it has a gap.
Working around those three would take about as much as the 100 lines that it would replace.
