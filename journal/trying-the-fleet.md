# Trying the fleet

A model that had read only the manual ran the TypeScript on-sale on a real cluster, with HTTPS and tokens: five nodes and then six, on one busy machine.
Five scripted buyers, with users' tokens, made about five orders a second against a mock bank. The cluster began on a build from before traces, and was restarted node by node onto one with them.
No browser or Grafana was used, and nothing here is a measure of speed.

## Four jobs

| Job | Result | Where the manual was silent |
|---|---|---|
| Find orders by e-mail in PostgreSQL 15, during the sale | The manual's index and query worked, 3 to 4 s behind | The on-sale stores no e-mail address, so the app needed a new cell |
| Follow a purchase | Ten spans from the call to the last callback, in Arize Phoenix and a mock collector. The bank got the `traceparent` | The first turn ran at the registrar. A client's `trace` option needs the whole header, and records nothing for a bare id |
| Add a node for browsers | It had the cluster's `cors_origins` at its first answer. That was a retryable 503, and it served 4.5 s after its start, when `/readyz` turned 200 | Nowhere |
| See each method in Prometheus 2.42 | Every query of the dashboard gave data | Scraping needs `scheme: https` and the cluster's authority |

Getting the sale onto a real cluster took more: a server's token, and the bank in `private_hosts`. `roost tail` named the second. The manual now has all of these.

## Bugs

The first and the last were then fixed: `npm start` refuses before it changes anything, and the error says to give 0. The second is a known issue.

- **`npm start -- --dir` on a real cluster replaces `BANK_KEY`, `BANK_URL` and `cors_origins`** with the mock's, and only then fails.
- **Callers with no token can crowd out traces.** About 320 requests a second for a path with no route, each with a sampled `traceparent`, left a server 14 of its 30 traces at that gateway. As many 401s left it all 30.
- **An older `roost changes` cannot read a newer setting.** Once `trace_collector` was set, it waited with "unknown variant". The new command went on from its cursor. Both builds called themselves 0.5.0.
- `roost set trace_one_in none` answers "cannot parse integer from empty string", though the help offers `none`.

The older build's histograms had no `+Inf` bucket, so their quantiles were NaN. The newer one had already fixed that.

## What held

| Tried | Seen |
|---|---|
| 22 forms of `traceparent`: wrong versions, zeros, signs, non-ASCII, doubled, 60 kB | Only valid, sampled ones were recorded, and only valid ones reached the bank. All calls were answered. 70 kB got the 431 of any such header |
| 29 odd calls, with and without a trace: emoji and NUL in ids, a refusal code of 400 kB, throws, an endless loop, failing fetches | The same status and body both ways, numbers aside. Long codes were cut |
| Marked arguments, keys, tokens, callers, secrets, paths, queries, timers' names and errors' texts | None was in 15,493 spans. Ids and refusal codes are there, by design |
| A collector that answers 307, 400, 429 or 500, sends junk or an endless body, resets, is slow, hangs, is dead or lacks TLS | No call failed, the median stayed near 3 ms, and memory grew by 4 MB at most. Drops were counted, and no redirect was followed. Afterwards 908 of 908 traces arrived |
| Bad values for both settings, by command and in `node.toml` | Refused with a reason. Only an admin may set them |
| SIGKILL of the order's owner during its charge, twice | Both were sold, and the retry ten seconds later was in the same trace. The attempt that died has no span |
| 300 methods at one gateway | 244 got their own labels, which made 256 sets, and the other 56 calls counted as `(other)` |

## Where a request goes, by file names alone

From the names under `crates/roost-node/src`, the model guessed: `front/http` (`accept`, `server`, `routes`, `objects`, `access`, `call`), `hub/inbox`, `driver`, `net/link`, `exec/shard`, `exec/turns`, `exec/releases`, and back through `reply`.

[The life of a write](../docs/internals/write-path.md) agrees on the front, the inbox, the driver, the link and `exec/shard`. The names misled in three ways:

- They give no sign that routing, the object's queue, its turn and the commit are in other crates. `exec/turns.rs` looks like the place where a turn is chosen, which is `roost-objects/turns.rs`.
- `reply/` looks like the way back, but the page names `reply` in `front/http/objects.rs`.
- `accept`, `arriving`, `door`, `inlet`, `intake` and `gate` all sound like the way in, and give no order. `hub` says little.
