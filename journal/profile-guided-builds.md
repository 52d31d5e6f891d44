# Profile-guided builds

**Problem.** Every kind of thread has a [flat profile](request-costs.md), and runs much code once from cold caches. No function is worth mending, but a compiler that knows the usual branches can put all that code close together.

`scripts/build-profiled` builds with counters, runs five benchmarks, and builds again. `scripts/package` uses it where `llvm-profdata` is installed, and then takes a quarter of an hour. A plain `cargo build --release` has none of the gain,
and neither has a tenant's own binary. A profile kept in the repository would give it to all, but it matches only one compiler and one set of features, and goes stale with the code.

## What it gains

One metro on a 32-core machine, five cores a node, eight codegen units, and no sandbox. This first profile was of the smooth and the rough on-sale only, **so it was trained on the kind of load that was timed**, with other seeds.
Both builds had [two changes](tail-at-six-times-peak.md) to checkpoints that were later dropped.

| Requests/s a site | | Near writes, p50 / p99 in ms | For each core |
|---|---|---|---|
| 8,333 | Plain | 4.8 / 6.7 · 4.8 / 6.9 | 5,230 · 5,250 |
| | Guided | 4.5 / 6.1 · 4.3 / 6.1 | 6,450 · 6,320 |
| 50,000 | Plain | 6.7 / 24 · 6.7 / 20 | 13,200 · 13,120 |
| | Guided | 6.0 / 19 · 5.9 / 12 | 15,300 · 15,640 |

On 36 separate machines, a profile of the rough on-sale gave 8,960 · 8,960 · 8,940 for each core against 7,980 · 8,270 · 8,010.

The script now also trains on WebSockets, HTTP/1.1, a hot object and watches, and leaves code that never ran as it would be without a profile. The sandbox and clients' TLS are such code, and were not timed.

## The script's build

The host withheld processor time in most of this sitting. A † marks runs in which it took much, and only the last run at 35,000 and those with four cores were free of it.

| Requests/s a site | Warm-up | Near writes | For each core |
|---|---|---|---|
| 8,333 | 2 s | 4.6 / 6.6 · 5.0 / 7.4 † · 5.0 / 7.6 † | 5,870 · 5,620 · 5,490 |
| 35,000 | 12 s | 6.1 / 11.9 † · 6.4 / 16.9 † · 5.6 / 9.1 | 11,420 · 11,340 · 11,390 |
| 50,000 | 2 s | 6.1 / 16 · 13.0 / 39 † · 12.5 / 34 † | 14,580 · 15,500 · 15,100 |
| 50,000 | 12 s | 7.0 / 15 · 14.0 / 41 † · 6.5 / 17 † | 12,910 · 13,930 · 13,520 |
| That, with an allocator that gives no memory back | 12 s | 6.3 / 12 · 10.7 / 30 † · 6.4 / 17 † | 13,330 · 13,780 · 13,420 |

These are worse than the first table's, and I cannot say how much of that is the host and how much the wider training. The last row tested a guess: the allocator's thread once spent 55 ms giving a checkpoint's pages back,
about half of it interrupting other cores. It is ahead in all three pairs, but by less than the host's swings.

| Cores a node, one run each | 8,333 requests/s for each core | 12,500 |
|---|---|---|
| 1 † | 4.9 / 7.5, and 9,230 for each busy core | 6.1 / 186 |
| 2 † | 5.5 / 22, and 10,400 | 8.5 / 235 |
| 4 | 5.8 / 18, and 12,310 | 7.0 / 219 |

So the load doubles with the cores at much the same median, but not at the same p99. Five nodes of eight cores do not fit on that machine.

## Beside other systems

Registers, by `wrk`, with six cores for the servers and two for the client. With 100,000 objects and a quarter writes, on 64 connections, in the sitting above:

| | Requests/s for each core | Times etcd | p99 in ms |
|---|---|---|---|
| etcd 3.4.16, five members | 1,570 · 1,870 · 2,330 | | 18 · 15 · 12 |
| Roost at 193d4183 | 8,580 · 7,290 · 8,340 | | 5.7 · 7.2 · 5.7 |
| Plain | 7,940 · 7,040 · 9,010 | 5.1 · 3.8 · 3.9 | 6.2 · 7.7 · 5.2 |
| Guided | 11,650 · 11,670 · 12,350 | 7.4 · 6.2 · 5.3 | 4.0 · 4.4 · 3.8 |

**Ten times is still missed.** In a plain build's profile the gateway alone took about 40 µs of a request's 97, and ten times allows 50. The other four nodes pay mostly by the batch, and 64 clients that wait make small batches.

All three shapes with a plain build, on a machine that compilers kept busy. One binary's figure varied there by a factor of two. Medians of three runs, as requests/s, then for each core, then the p99 in ms:

| | One object, all writes | 100,000 objects | One connection |
|---|---|---|---|
| Roost, five nodes | 20,800; 18,200; 7 | 10,300; 4,860; 13 | 690; 760; 13 |
| etcd, five members | 8,000; 1,790; 19 | 6,750; 1,660; 24 | 470; 180; 8 |
| workerd 1.20261229.1, one copy | 1,520; 2,530; 76 | 390; 600; 296 | 1,140; 1,790; 15 |
| Restate 1.8.1, five nodes | 140; 48; 519 | 470; 89; 301 | 83; 35; 18 |
