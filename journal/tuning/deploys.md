# Deploys and restores, as tuned at `193d4183`

These details left the manual when it was [shortened](../short-manual.md). The code has the present values.

## Speed

`scripts/time-deploys --topology FILE` times deploys of a new app under `roost dev`, beside an on-sale with no slow links. These are the ranges of three runs on one AMD EPYC machine with 32 cores, built without link-time optimisation.

| | `roost deploy` takes | Near writes at p99 | With no deploy |
|---|---|---|---|
| Five nodes at 10,000 requests/s, the first deploy | 1.7 to 1.8 s | 8.6 to 9.1 ms | 6.1 to 6.2 ms |
| 240 nodes at 2,400 requests/s, the first deploy | 5.7 to 8.5 s | 199 to 234 ms | 9.0 to 9.2 ms |
| The same, each later one | 1.8 to 2.4 s | 341 to 369 ms | |

**At 240 nodes the first deploy misses the target of 5 s, and near writes miss that of 10 ms.** Each node has an eighth of a core there, so a deploy fills the machine and the generator itself runs up to 115 ms late.
In the slowest run two nodes were still loading when the command returned, and that run has no other figures. The host also withheld 5 to 10 s of CPU time from each.
These runs are from before nodes passed over repeated news of a change. No cluster of separate machines has been measured.

On eight cores, a later deploy to five nodes takes 0.23 to 0.28 s. Under `roost dev --app` with ten nodes, a save gives its first answer after 0.28 to 0.42 s.

CPU time of a request, summed over all server processes, on eight cores of a busy machine. `wrk` sent holds on 64 connections to one node. These are the medians and ranges of four runs of 3 s. The handler is that of
`sdk/typescript/test/apps/seats.ts`, and the topology is `one-room.json`.

| | Rust, five copies | TypeScript, five copies | workerd, one copy in SQLite |
|---|---|---|---|
| One object | 84 µs (80 to 89) | 98 µs (94 to 103) | 366 µs (279 to 456) |
| 2,000 objects | 124 µs (89 to 160) | 184 µs (136 to 212) | 1,120 µs (662 to 2,970, falling with each run) |

## Putting one object back

Medians of three runs under `roost dev`, in the optimised test profile on a busy 32-core machine.

| Object | The command takes | Its calls wait |
|---|---|---|
| Small, in a small file | 0.13 s | |
| Small, in a file of a million objects (349 MiB) | 3.2 s | |
| 10 MB, in rows of 1 kB | 0.8 s | 0.2 s |
| 100 MB, in rows of 1 kB | 5 s | 1.1 s |
| A million small rows | 10 s | Over 4 s, so some get a 503 and must be repeated |
