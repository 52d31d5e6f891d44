# Which plumbing comes from libraries

A library replaces our own code unless it slows calls, or leaves the source longer and worse. Times are medians of five loops of two
million, in a small program on a busy machine.

| Taken | For | What changed |
|---|---|---|
| `prometheus-client` | Metrics | |
| `comfy-table` | The command's tables | Columns line up after wide letters. |
| `quick_cache` | Verified tokens | A full cache evicts a few tokens. It used to forget all, and check every signature again. A hit takes 28 ns, against 25. |
| `matchit` | The tenant's routes | |
| `matplotlib`, `websockets` | The scripts | Each script installs its own under `target/` when it first needs it. |

| Kept by hand | Instead of | Why |
|---|---|---|
| The node's own routes | `matchit` | They are one `match` on fixed paths. A router needs a table as well as that `match`, and takes 28 ns to find a call, where a prefix takes 1.5. |
| CORS | `tower-http` | It leaves out headers for a strange origin, and still runs the request. We must refuse it, since browsers send some writes and every WebSocket without asking. That check would stay, and the node has no other use for tower's layers. |
| Rate limits | `governor` | A limiter has one quota, fixed when it is made. Ours differs by tenant and changes while the node runs, so we would keep a map of limiters in place of a map of token buckets, which the core needs anyway. |
| The client's event parser | `sse-stream`, `eventsource-stream` | Both drop comments. A gateway says that a watch has stalled in a comment, so that browsers ignore it. |
| The cache of locations | `lru`, `quick_cache` | It is two maps that take turns, in ten lines of the core. It is deterministic, and keeps no order or links for each entry. Neither library was tried. |
| Links | `quinn-proto` | It would be another transport, not a tidier one, and needs measuring on real networks. It has not been tried. |
