# The figures of 0.2.0, before the node had fixed threads

This was the page of benchmarks then. Every target stands here beside what was measured, misses included. [bench.md](../docs/reference/bench.md) defines the workloads and the
figures. Every run checked every answer, and none was wrong.

## Targets

| Target | Measured | |
|---|---|---|
| Rough: under 0.5% of near writes, refusals and owner reads miss 10 ms avoidably | Simulated: up to 0.9% of writes, 1.6% of refusals and 0.7% of reads. Several times that on real processes | **Missed** |
| Near writes under 10 ms at a site's peak, on one machine | 9.5 ms at most. One of [four later runs](#what-the-fixes-of-020-cost) took 10.2 | Met, narrowly |
| The same on thirty machines | About half the release's p99, and four times the target. The rough on-sale overloads them | **Missed** |
| Smooth: near writes at most 0.75 of the release's p99 | 0.90 at a light load, and 0.80 at a site's peak | **Missed** |
| 3 times the release's load for each core, with its four nodes a site | 2.7 to 3.3 times | Met in two runs of three |
| At most 4 packets a write at peak | 3.3 on thirty machines | Met |
| One node holds three times a site's peak under 10 ms | It answers all, at about twice that | **Missed** |
| One object at 100,000 durable writes/s | Neither this build nor the release keeps up | **Missed** |
| Ten times etcd for each core | [About eight times](cadence.md#the-open-batch-came-back) its earlier figure | **Missed** |
| Snapshot reads from another continent: p50 under 10 ms, p90 under 20 | Met in the simulator. On thirty machines the p50 is too | Met there |
| Far requests at most 30 ms beyond their path at p99 | Met on smooth networks at a light load, and on `rough-30`. Not on larger rough ones | **Partly** |
| A lost site's orphans wait 400 ms at most | Met on one machine, at a quarter of peak. Twice that on thirty machines at peak | **Partly** |
| Bystanders of background work stay under 10 ms | Met for a large delete, nearly for a million lapses, and not for [10,000 watchers](many-watchers.md) | **Partly** |

The rest were [last measured at 0.1.0](#last-measured-at-010).

## Method

Figures are of commit `af0063d`, unless stated. *The release* is 0.1.0 (`059df00`) with today's link emulator and benchmark in it, and the two builds took turns.
Links are emulated, and TLS between nodes and fsync are on. Each run has a fresh cluster and seed, and runs are given with dots between them.

*One machine* is a 32-core AMD EPYC virtual machine that held every node, their one disk and the generator.

```sh
cargo build --release
python3 scripts/figures run peak-10 rough-30 > docs/figures/results.jsonl   # or, with no names, all of them: hours
python3 scripts/figures report                                              # medians and ranges
```

The names are those of `scripts/figures/experiments.py`, and the runs on one machine are in [results.jsonl](../docs/figures/results.jsonl).

## On separate machines

Each site is an 8-core virtual machine with one node and one [generator](../docs/reference/bench.md#several-generators), joined by user-space tunnels. Their processors differ, and so do their days.
A bare round trip on three of the links had a median of 2.2 to 3.5 ms and a p99 of 2.9 to 6.6 when idle, and under the smooth load 1.4 to 3.1 and 2.8 to 7.1.
At 250,000 requests/s the generators were late, with both builds.

| Thirty machines | | This build | The release |
|---|---|---|---|
| Smooth, 250,000 requests/s, 10 s | Near writes, p99 in ms | **42 · 37 · 37** | 79 · 92 · 70 |
| | Their p50 | 10.3 · 10.7 · 11.1 | 12.9 · 12.1 · 13.4 |
| | Snapshot reads from overseas, p50 | 4.6 · 4.8 · 4.6 | 134 · 132 · 130 |
| | Far requests beyond their path, p99 | 45 · 34 · 36 | 147 · 145 · 143 |
| | Requests/s for each core | **5,515 · 5,325 · 5,498** | 7,800 · 7,747 · 7,732 |
| | Packets a write | 3.3 · 3.3 · 3.2 | 2.8 · 2.9 · 2.8 |
| Smooth, 30,000 requests/s, as a control | Near writes, p99 | 11.5 | |
| Rough, 100,000 requests/s, 60 s | Near writes, p99 | 61 | 142 |
| Rough, 250,000 requests/s, 60 s | Near writes, p99 | **Over 1% got no answer** | 6,700 |
| A site and one more machine freeze, smooth, at peak | The longest wait for an orphan, ms | 826 | 14,020, on other machines |

So these machines do not give 10 ms even at an eighth of peak. [The journal](separate-machines.md#the-fourth-time) says what is known of the rest.

On five machines in one metro, the rough on-sale at a site's peak for 260 s gave a near-write p99 of 24.5 · 28.4 · 12.7 ms at `a91da3a`, on three sets of machines.
The release gave 42.3 · 58.7 · 23.3 on the same sets. An hour at peak has not been run.

## The rough on-sale

In the [simulator](../docs/reference/bench.md#in-the-simulator) at `9b590ed`, at 10,000 requests/s for 60 s, with seeds 81, 82 and 83.
[The release](rough-benchmark.md#the-release-measured) gave a p99 of 138 to 153 ms with other seeds.

| | `rough-30` | `rough-240` | 60 sites, drawn from seed 204 |
|---|---|---|---|
| **Near writes, p99 in ms** | 9.1 · 9.9 · 9.9 | 7.9 · 7.5 · **33.1** | 7.4 · 7.5 · 7.3 |
| Avoidable misses of near writes, % | **0.52 · 0.90 · 0.94** | 0.32 · 0.32 · 0.31 | 0.26 · 0.28 · 0.24 |
| Of near refusals | **0.76 · 0.64 · 1.55** | 0.32 · **0.60 · 0.82** | **0.63 · 0.68** · 0.23 |
| Of near owner reads | 0.15 · 0.21 · 0.31 | 0.10 · 0.12 · **0.74** | 0.08 · 0.10 · 0.09 |
| All requests under 10 ms, % | 88 · 90 · 88 | 89 · 87 · 87 | 92 · 92 · 92 |
| Snapshot reads from overseas, p50 in ms | 4.0 · 4.2 · 4.4 | 4.9 · 4.8 · 5.0 | 2.7 · 2.7 · 2.6 |
| Their p90 | 11.1 · 11.4 · 13.4 | 15.6 · 15.9 · 16.3 | 9.0 · 9.1 · 8.9 |
| Far requests beyond their path, p99 | 21 · 26 · 20 | **121 · 100 · 96** | **149 · 148 · 148** |

Most of the writes that miss are from a site whose two nearest links are slow at once, which [no member's lead](refuges.md) helps.
The last row counts [ids that a stray first request reserved overseas](regional-directory.md), which must be fetched from there.

| `rough-30` on one machine, 5,000 requests/s for 30 s | This build | The release |
|---|---|---|
| Near writes, p99 in ms | **13.5 · 11.6 · 10.5** | 137 · 145 |
| Avoidable misses of writes, % | 3.1 · 3.0 · 1.6 | 13.2 · 13.4 |
| Of refusals | 4.7 · 2.4 · 4.2 | 22.1 · 18.8 |
| Of owner reads | 0.58 · 0.35 · 0.28 | 16.2 · 15.0 |
| Requests/s for each core | **918 · 969 · 1,005** | 1,222 · 1,205 |
| Elections, handovers included | 80 · 111 · 68 | 0 · 0 |

## The smooth on-sale, on one machine

| | | Near writes, p99 in ms | Requests/s for each core |
|---|---|---|---|
| `peak-10`: ten sites, 2,000 requests/s each | This build | 7.7 · 8.2 · 7.8 | 3,156 · 3,160 · 3,181 |
| | The release | 9.4 · 8.7 · 8.8 | 2,947 · 3,013 · 3,115 |
| The same for 15 s | This build | 7.5 · 7.4 · 7.4 | 3,208 · 3,254 · 3,281 |
| | [The baseline](baseline.md), `40aa8c2` | 9.1 · 16.2 · 10.9 | 2,519 · 2,491 · 2,554 |
| `site-peak`: five sites, 8,333 each | This build | 9.5 · 9.5 · 9.4 | 8,494 · 6,793 · 8,464 |
| | The release | 12.9 · 11.2 · 11.8 | 6,964 · 7,060 · 6,958 |
| `site-peak-4` | The release, with four nodes a site | 14.4 · 11.8 | 2,568 · 2,523 |
| `site-peak-thrice`: five sites, 25,000 each | This build | **19.7 · 23.7** | 9,080 · 8,945 |

The baseline's emulated messages leave up to 0.1 ms early. With four nodes a site the release fills the machine, and its generator was late. On other days it served 3,150 for each core.

## What the fixes of 0.2.0 cost

A site's peak for 20 s, on a 32-core AMD EPYC virtual machine, in four alternating runs each. Faults, watches and effects were not timed.

| | The interim release, `d031bd6` | `e3d635c` |
|---|---|---|
| Near writes' p99, ms | 9.6 · 9.0 · 9.3 · 8.9 | 10.3 · 9.5 · 10.4 · 10.0 |
| Near owner reads' p50, ms | 1.2 · 1.1 · 1.1 · 1.1 | 4.9 · 4.8 · 5.1 · 5.0 |
| Their p99 | 7.9 · 7.4 · 7.6 · 7.3 | 11.1 · 10.8 · 11.4 · 11.3 |
| Requests/s for each core | 8,340 · 8,790 · 8,950 · 8,760 | 6,540 · 8,630 · 7,700 · 8,280 |

```sh
TOPOLOGY=topologies/one-metro.json scripts/bench on-sale --seconds 20 --objects 100000 --rate 41667
```

## Other workloads, on one machine

| | | This build | The release |
|---|---|---|---|
| `register-http2`: 100,000 requests/s to five nodes | For each core | 18,393 · 15,666 · 18,365 | 18,020 · 18,112 · 17,390 |
| | p99 in ms | 12.4 · 14.5 · 12.1 | 12.6 · 12.8 · 11.9 |
| `hot-object-http2`: 100,000 joins/s are offered | Answers a second | 92,810 · 95,762 · 90,767 | 87,365 · 85,612 · 94,026 |
| `site-freeze`, at 20,000 requests/s | The longest wait for an orphan, ms | 283 · 287 · 276 | 968 · 1,009 |
| `mass-delete` of 500,000 entries | Bystanders' p99 before, and after | 5.0 · 5.1, and 4.8 · 5.0 | |
| `mass-lapse` of a million holds | The same | 13.6 · 11.2, and 10.5 · 10.0 | |

The generator fell behind in every run of the hot object, and left over 1% of its neighbours' writes unsent. What a call costs through each protocol and client is in
[the journal](call-cost.md), and so are [key expiry](background.md), [limping leaders](limping.md), [surges](one-rule-for-load.md) and [disk space](giving-space-back.md).

## Faults

| Check | Result |
|---|---|
| [The simulator](../docs/internals/testing.md#the-simulator): `roost-sim 1500000000 --count 1500` | At `e79eb89`, **seed 1500000111 fails**: [a leader's time jumps](bugs/keepers-follow-a-jump.md) while nearly every clock is wrong. The rest pass |
| [The audit](audit.md), with seed 7, but for `repair` and `deploys` | At `ce19bd8`, on a busy machine, 145 checks held and **one failed**: 467 of a crowd's answers took over 5 s. Gateways now give up sooner, and the audit has not been run since |
| `scripts/drills surge`: five nodes on one core get three times their capacity, and lose a site | At `c4516a3`, on a busy machine: no wrong answer, and no election by load alone. Normal 1 to 2 s after the surge if clients hold back, and **7 to 11 s if they do not**. [Three runs of each](surge-drill.md) |
| `scripts/drills rejoin`: a follower stops for 12 s while its queue takes 50,000 keyed joins/s | At `9778d8f` it was back within 49 s, while the joins went on. On a starved machine it took 184 s. One run each |

## Last measured at 0.1.0

[The figures of 0.1.0](first-release/README.md) have each method, and more.

| Target | Then |
|---|---|
| 240 sites, 8 million objects, 2 million requests/s, under 10 ms | All answered and checked on 240 machines, at a near-write p99 of **35 ms** |
| Serving within 15 s of a power cut or `declare-lost` | 0.2 to 3 s |
| 50,000 watchers see a change within 250 ms | 65 ms at p99 |
| Under 150 bytes for each idle copy | 53 with 400,000 copies, and **174** with 40,000 |
| An idle node among 960: under 40 MiB, 8 threads, 0.5% of a core | 19.5 MiB, 5 threads, 0.21% |

## Sizing

Check these on your own machines with `roost bench`, for minutes and not seconds.

| For | Allow |
|---|---|
| A p99 near 10 ms | One node on each machine, at up to 8,000 requests/s. That takes up to two cores, and one more for the network. In a small metro with busy sales, allow less |
| One object | 50,000 writes/s from a few sites, with three cores for its node. Split anything busier |
| Memory | 25 MiB for an idle node, 500 MiB for a busy one, and 60 bytes for each copy. Each object has five copies |
| Disk | About 1,100 fsyncs/s for each node, and 2,500 at most |
| The loss of a site | Room on its neighbours for its whole load |
| Near latency | Five sites within about 3 ms of each other around each body of users, on a network whose own p99 is near its median |
