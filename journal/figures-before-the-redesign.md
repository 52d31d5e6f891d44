# The figures of 0.3.0 and 0.4.0

This was the page of benchmarks before the node's threads were redesigned. [Today's](../docs/benchmarks.md) has other targets. Every target stands here beside what was measured, misses included. [bench.md](../docs/reference/bench.md) defines the workloads and the figures.
Every run of `roost bench` checked every answer, and none was wrong.

## Targets

| Target | Measured | |
|---|---|---|
| Near writes under 10 ms at p99, at a site's peak | On [one machine](#one-metro), on a smooth network. Not on a [rough](#the-rough-on-sale) one, or on [separate machines](#five-machines) | **Partly** |
| The same at 50,000 requests/s a site | [26 to 82 ms](#one-metro), with five cores a node | **Missed** |
| At peak on one machine, 0.75 of the release's p50 and 0.8 of its p99 | 0.72 to 0.77, and 0.70 to 0.77 | **Partly** |
| On separate machines, 1.25 times the bare hops and syncs | [1.2 to 1.5 times](#five-machines) at p50, and 1.3 to 2.4 at p99 | **Missed** |
| 240 sites and 2 million requests/s, with nothing shed | [Two short runs](#many-machines) answered every request, some only after seconds. [A third](separate-machines.md#the-full-size-is-worse), of a trial build on slower hosts, left 1% unanswered | **Missed** |
| Full service for an hour at peak, and again within a minute of a busy spell | In [one run](an-hour-at-peak.md#the-hour-on-cores-of-its-own) with two cores a node, the rate was back in 30 s and no call got 503. Apart from the spell and the minute after it, one try in 4,700 got 429. Over the hour, clients gave up on 0.03%, and the generator left 0.7% unsent | **Partly** |
| Snapshot reads from another continent under 10 ms at p50 and 20 at p90 | [On thirty machines, and not on 240](#many-machines) | **Partly** |
| Far requests at most 30 ms beyond their path at p99 | [In one run of four](#many-machines) | **Missed** |
| Near owner reads no slower than writes | They are about 1 ms quicker | Met |
| Rough: under 0.5% of near writes miss 10 ms avoidably | [0.8 to 3.1%](#the-rough-on-sale) | **Missed** |
| No fewer requests for each core at peak, and twice as many when rough | 0.65 and 0.85 times as many | **Missed** |
| 1.5 times as many for each core at 50,000 | About as many, with the release overloaded | **Missed** |
| At most 4 packets a write at peak | 3.8 to 3.9 in one metro, and up to 4.7 on many machines | **Partly** |
| Ten times etcd for each core | [3.8 to 5.1 times](profile-guided-builds.md#beside-other-systems), and 5.3 to 7.4 guided, on a busy host | **Missed** |
| One object at 150,000 keyed writes/s under 10 ms | [At 70,000](runs-of-calls.md) its p99 is 7.4 · 7.0 · 6.8 ms, and at 100,000 it is 22 ms or more. It is full at 160,000 to 174,000 | **Missed** |
| At five times its capacity, a node answers 90% of that within 1 s | [An owner does](windows.md), for 1, 10 and 2,000 objects. A whole cluster under plain clients answered [36%](surge-drill.md#why-90-is-out-of-reach) at three times its capacity, in one run on a busy machine | **Partly** |
| 170,000 watching buyers on an 8-core node, in 4 GiB, with near writes under 10 ms | [As many watches on 15,000 sockets](crowds-that-watch.md): 940 MiB, and a p99 of 6.5 to 6.6 ms | **Partly** |
| They see each change within 250 ms | A chart's took 230 ms at p99 and 331 at worst, in the one run on a quiet host | **Missed** |
| A rebuild three times as quick, with bystanders under 10 ms | [1.2 to 1.7 times](rebuilding-a-node.md), on a busy machine. Their p99 was 8.2 to 8.9 ms in the worst second | **Missed** |
| A move adds at most 20 ms | With [a million in the queue](large-moves.md#beside-a-control), the slowest join took 14 · 17 · 82 ms during it, and 13 · 15 · 61 just before | **Partly** |
| A call that two objects in one site answer takes under 10 ms at p50 | [9.4 to 10.5 ms](answering-callbacks.md) by client, and 12.4 by Node's `fetch`, on a busy machine | **Partly** |
| With a site lost at peak, no orphan waits over 2 s | [2.1 s](separate-machines.md#the-fifth-time), in one run on thirty machines | **Missed** |
| An idle node among 240 takes under 40 MiB and 0.5% of a core | [41 to 44 MiB and 1.1%](large-clusters.md) | **Missed** |

The figures for watchers, a lost site and an idle node are from earlier commits.
[Deploys](../docs/operations/releases.md#speed) and the [continuous backup](../docs/operations/continuous-backup.md#what-it-costs) have their own figures.

## Method

*The release* is 0.2.0. The two builds took turns under this build's generator, each run on a fresh cluster and seed, and runs are given with dots between them.
TLS between nodes and fsync are on, and both were built with `--release`.

*One machine* is a 32-core AMD EPYC virtual machine that held every node, their one disk and the generator. Links are emulated there, and
[this build's emulator](emulated-arrivals.md) alone takes about 0.5 ms off its p50, and up to 2.4 ms off its p99.

*Separate machines* are virtual ones with eight cores, 1 to 2 ms apart, whose hosts often withhold processor time. Each has one node and one [generator](../docs/reference/bench.md#several-generators).
A *guided* build is [profile-guided](profile-guided-builds.md), as the archive's is, and was trained on these kinds of load. The one on separate machines is `846d9fd3`, in eight codegen units and without the sandbox.

## One metro

The smooth on-sale on one machine, with a plain build of `07aa6fdf`. Times are near writes', in ms.
The host withheld much processor time from this build's first and last run, and some from all others but the release's last. A [guided build](profile-guided-builds.md) serves a tenth to a fifth more for each core.

```sh
TOPOLOGY=topologies/one-metro.json CORES_PER_NODE=5 RATES=8333,25000,50000 \
    scripts/bench on-sale --objects 100000 --seconds 6 --warmup 12
```

| Requests/s a site | | p50 | p99 | For each core |
|---|---|---|---|---|
| 8,333, the peak | This build | 5.1 · 5.3 · 4.7 | **7.8 · 7.9 · 6.6** | 4,900 · 4,790 · 5,280 |
| | The release | 7.2 · 6.8 · 6.4 | 11.1 · 10.3 · 9.4 | 7,860 · 6,350 · 8,590 |
| 25,000 | This build | 8.8 · 6.7 · 11.1 | **16.0 · 11.5 · 32** | 8,830 · 8,190 · 9,940 |
| | The release | 11.2 · 11.5 · 7.9 | 65 · 26 · 14.9 | 8,940 · 9,060 · 8,590 |
| 50,000 | This build | 16.9 · 7.3 · 14.0 | **82 · 26 · 59** | 12,700 · 12,100 · 12,900 |
| | The release | 2,080 · 3,500 · 460 | 14 to 37% were shed | 11,400 · 10,700 · 13,800 |

At 50,000 no core is spare, and the tail comes with checkpoints. [The journal](tail-at-six-times-peak.md) has the profile.

## The rough on-sale

The same builds, in the same runs.

```sh
TOPOLOGY=topologies/rough-30.json scripts/bench on-sale --rough --rate 10000 --seconds 30
```

| | This build | The release |
|---|---|---|
| Near writes, p99 in ms | **12.2 · 9.8 · 14.1** | 11.5 · 14.7 · 11.3 |
| Avoidable misses of writes, % | 3.1 · 0.8 · 1.6 | 3.4 · 10.7 · 2.7 |
| Of refusals | 4.8 · 1.4 · 2.4 | 5.7 · 13.5 · 3.1 |
| Of owner reads | 0.8 · 0.4 · 1.2 | 5.5 · 10.9 · 8.1 |
| Requests/s for each core | 840 · 920 · 920 | 1,030 · 990 · 1,120 |

[The journal](rough-misses.md) has their causes.

## Five machines

One metro with no slow link, in runs of 6 s. *The floor* is a program that makes only the same hops and syncs. The three took turns, and this build was guided. Times are near writes', in ms.

![Latency against load, for this build, the release and the floor](details/five-machines.svg)

| Requests/s a site | | p50 | p99 |
|---|---|---|---|
| 8,333 | This build | 6.4 · 6.8 · 7.5 | 15 · 18 · 36 |
| | The release | 8.4 · 8.6 · 7.8 | 18 · 25 · 27 |
| | The floor | 4.3 · 5.1 · 6.4 | 11 · 14 · 15 |
| 16,667 | This build | 6.5 · 8.8 · 8.4 | 25 · 39 · 32 |
| | The release | 7.8 · 11.7 · 8.7 | 17 · 42 · 19 |
| | The floor | 4.0 · 4.6 · 4.8 | 8.6 · 14 · 11 |
| 25,000 | This build | 8.5 · 9.1 · 9.4 | 20 · 83 · 24 |
| | The release | 13.4 · 11.6 · 15.3 | 113 · 33 · 180 |
| | The floor | 3.8 · 4.2 · 5.5 | 32 · 12 · 21 |
| 50,000 | This build | 12.2 · 12.9 · 10.0 | 32 · 440 · 34 |
| | The release | 183 · none · 109 | 4,500 · none · 5,500 |
| | The floor | 4.1 · 5.9 · 4.9 | 12 · 17 · 12 |

One run of the release lost a generator, and gave no figures.

## Many machines

The guided build at 8,333 requests/s a site, with 1% of links slow. Every request was answered. The release was not run. Near writes' p50 / p99 in ms:

| | Thirty | 240, with 8 million objects |
|---|---|---|
| The floor, with no slow link | 5.2 / 19 · 4.2 / 18 · 4.1 / 13 | 4.6 / 27 |
| Smooth | 9.9 / **53** · 8.0 / **30** · 7.2 / **26**, over 10 s | 13.4 / **191**, over 12 s |
| Rough | 11.0 / **38** · 10.3 / **40** · 11.1 / **40**, over 30 s | 32 / **5,540**, over 10 s |

On 240 machines some calls got 429 and were repeated. In the rough run there, the generators were 6 s late at p99, which is counted.

| In the smooth runs, in ms | Thirty | 240 |
|---|---|---|
| Snapshot reads from another continent, p50 / p90 | 5.9 / 17 · 5.0 / 11 · 4.7 / 10 | 16 / 156 |
| Far requests beyond their path, p99 | 58 · 31 · 28 | 179 |

[The journal](separate-machines.md#the-sixth-time) says what was full.

