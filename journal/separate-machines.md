# What separate machines showed

Some of this describes `d0b1fbd1`, whose changes for speed [were not kept](work-that-was-not-kept.md).

One machine and the simulator had passed everything. Each step up in real machines then found
something that neither could, because in both a packet is free. All runs are the on-sale with four
nodes a site on 8-core virtual machines, joined by user-space tunnels, and every answer checked. No
run gave a wrong answer. Each figure is a single run.

## The steps

| Commit | Bed | Asked | Near write p50, p99 | Packets a write | What we learnt |
|---|---|---|---|---|---|
| c6fd926 | 30 sites, 30 machines | 240,000/s | 22, 136 ms | 10.9 | A hop to a sibling is dear |
| c6fd926 | The same, by lane | 240,000/s | 9.5, 33 ms | 6.1 | So clients may pick the lane |
| c6fd926 | 240 sites, 60 machines | 300,000/s | 72% unanswered | 408 | Congestion collapse |
| eb3839a | The same | 60,000/s | 7.9, 127 ms | 38 | Cold lookups and probes dominate |
| 3414ca4 | 240 sites, 240 machines | 240,000/s | 5.4, 24 ms | 14 | No collapse |
| 3414ca4 | The same | 500,000/s | 5.7, 207 ms | 11 | A slow link with no detour |
| 3414ca4 | The same, 8 million objects | 1,000,000/s | 7.4, 48 ms | 9.5 | |
| 3414ca4 | The same, a site frozen | 2,000,000/s | 12 ms, 12 s | 7.2 | 57,000 unanswered |
| a0b237f | The same | 1,000,000/s | 7.7, 30 ms | 9.5 | |
| a0b237f | The same, a site frozen | 2,000,000/s | 14 ms, 2.9 s | 7.0 | All answered |

The first two rows also differ in their objects, 500,000 against 100,000. The rows at 240 machines
are by lane. A repeat of 500,000/s at a0b237f was cut short by our own time limit while the bed's
links were still coming up, so the 207 ms is explained but not shown cured at that rate.

## The collapse

At 312 requests/s for each node, a sixth of peak, a bare TCP round trip rose to 8 s. One node had run
9,727 turns, sent 143,152 hedges and relayed 744,955 parcels for others. Every link looked slow, so
every link tried detours and probed, through nodes whose links looked slow. Connections that timed
out were dialled again at once, with a TLS handshake each. It lasted until the load ended.

Our wrong guess was that slow links are independent. When many are slow together, the trouble is the
node's own, and a second copy makes it worse. Hedges and probes now come out of a budget for the
whole node, stop when many links are troubled, and redials are rationed.

## The p99 of exactly 207 ms

Machines were idle, and writes and refusals were hit harder than reads, which pointed at the commit.
With 240 sites, two aimed slow links and a third by chance leave a shard one fast follower. We had
given detours to requests only, believing that two of four would always do. Replication now takes
them too.

## The frozen site

The orphans answered within 1.1 s, yet 44,499 requests failed. Their users' client tried each frozen
gateway of the site in turn, 6 s each. Killed processes refuse connections at once, so no local test
had shown it. The client now probes many gateways together once one is silent.

## What is left

At 2 million requests/s each of the ten busiest objects takes 40,000 a second from 240 sites. Its
owner's thread is full while the median node is half idle. Shedding the node's other objects was not
enough. We did not profile such a node, but suspect its links. Gathering far requests in a relay for
each region, as snapshot copies do, would cut its links from 240 to a few dozen. [Funnels](funnels.md)
were built instead.

## The second time

After [a core each](one-core-each.md), [funnels](funnels.md) and the [cheaper hot owner](overload.md), at commit `cbadb78`. These
machines were all Zen 5, and faster than the first ones: on ten of them the old code (`f7a87e0`) already gave 8.6 ms by lane and
10.1 through any node, against 7.4 and 7.6 to 8.3 for the new. So the large runs below do not show how much is the code's.

Before paying for 240 machines we tried their worst metro on ten: one sale of three objects at 40,000 requests/s each, over a
background at peak. Its owners used 65% of a thread and near writes had a p99 of 12.5 ms, so the large run was worth making.

| Bed | Asked | Near write p50, p99 | Busiest node |
|---|---|---|---|
| 30 sites | 240,000/s | 4.9, 11.0 ms | 61% |
| 240 sites | 1,000,000/s | 5.2, 18.0 ms | 67% |
| 240 sites | 2,000,000/s | 7.1, 34.5 ms | 90% |

Nothing backs up any more. This time we timed bare TCP round trips from every machine to the next while the load ran: 1.5 ms
at the median and 10.6 at p99, and a dozen machines had *medians* of 4.7 to 9.6 ms. A write from another site of the metro takes
two such trips. Carts, which take one and live on ordinary machines, had a p99 of 14.5 ms, and sales' objects 36. So this bed
cannot show 10 ms whatever runs on it. Whether the busiest nodes would on a real network is still open.

A frozen site cost more than a killed one does on one machine. Its neighbours' near writes had a p99 of 2.0, 1.0 and 0.14 s in the
three seconds after, on 30 machines, which looks like everything being released at one moment 2.1 s in. The orphans were
all answering after 1.5 s. We took it to be the frozen site's own users, whose client must first find its gateway silent.

## The frozen site, traced

`site-loss --freeze` shows the same on one machine: 1.9 and 1.0 s with four nodes a site. The guess was right. The users of the
struck sites waited 2.0 s, and all others had a p99 of 8 ms. The client now [leaves sooner](client-sessions.md#a-frozen-site-sooner),
which with one node a site keeps the neighbours under 10 ms.

With several nodes a site, a few percent of those users' requests still took up to 450 ms, at the gateway that they had turned to.
Each that we logged was for a plain id that this gateway had not cached. It got no sighting in time, and asked the registrar,
which was frozen itself or reached through the frozen sibling. The request then waited until that link counted as silent, after 300 ms.
Gateways now [pass over such a peer](finding-leaders.md#when-they-freeze).

## The third time

Thirty Zen 5 machines, 240,000 requests/s by lane, three seeds, alternating `70d016d` with `106a438`. That adds
[introductions](introductions.md), which should matter little here, since only one site of a metro's six lacks a replica.

| | Before | After |
|---|---|---|
| Near writes, p99 | 11.4 · 11.5 · 11.1 | 10.9 · 11.6 · 10.9 |
| p99.9 | 19.2 · 16.0 · 14.3 | 13.6 · 16.3 · 13.4 |
| Near refusals, p99 | 11.8 · 12.0 · 12.2 | 11.4 · 12.2 · 11.8 |
| Requests/s for each core | 4,921 · 5,119 · 5,106 | 4,984 · 5,065 · 5,065 |

On another thirty, a site and one more node froze at peak. The neighbours' worst second had a p99 of 18 and 21 ms in two runs, where
it had been 2 s, and the orphans had all answered after 1.44 and 1.46 s. Four more attempts gave no report. We suspect the script that
kept the thirty generators in step, but did not keep their logs.

## The fourth time

Thirty 8-core machines with one node each, at 250,000 requests/s. [Benchmarks](figures-before-threads.md#on-separate-machines) has the final figures.

| Smooth, one run each | Near writes, p99 in ms | The release on the same machines | What we learnt |
|---|---|---|---|
| `e6eafbd` | 81 | 30 | A round of work on one machine had made this worse |
| `7ae8208` | 167, 108 | 30 | Every driver was 82 to 99% busy, and 19 of 30 had started no worker. A new handover for slow links took jitter for them, and caused over 200 elections in 10 s |
| `5dd054f`, with threads sooner and a 20 ms test for a slow link | 28.5 | 34 | Resting between batches added 2 to 3 ms to the median, and [was dropped](cadence.md#threads) where links have a thread |
| The same without rests | 25.6, 22.6 | | |

**Why it is not 10 ms.** At an eighth of the load the same machines gave 10.6 ms, and a later set 11.5. Their bare round trip is 2 to 3 ms, with a p99 of 3 to 7.
The rest is load, and is ours. In a history of a run at peak, reads that were answered on the client's own machine had a p99 of 3 to 26 ms, mostly 6 to 12. The slow ones
were spread evenly over time and machines, so there is no one stall to remove. A write waits in that way at three nodes.

**A lost site.** With a site and one more machine frozen, the four that are left take half as much again. At `077cf9e` the longest wait for an orphan was 1.6 s,
and 14 s with the release. After [the work on sustained load](sustained-load.md) and [cold turns](cold-turns.md) it was 0.83 s, on other machines.

**The rough on-sale at peak overloads both builds, and this one is worse.** Its busy sales are in small metros. From the third second to the fortieth, over 1% of near writes got no answer,
where the release answered in 0.3 to 15 s. The nodes of one small metro shed up to 1.8 million calls each. Five nodes were judged to limp, and there were 180 elections, which the
release cannot have. We suspect that handing a full node's shards to its full neighbours deepens the overload, but did not run with that switched off. At 100,000 requests/s
every call was answered, with 312 elections that we take for handovers round slow links.

## The question for five machines, with the generator that sends in rounds

One machine cannot show what a generator costs beside a node whose packets cross a real network, where it took up to 80 µs a request and was late from
25,000 a site. Does one generator beside each site now keep up to 50,000, and what do 7224fecd and the bare hops and syncs take there, in turn?

Five 8-core machines, for seven minutes, with nothing emulated. Writes' p50 / p99 in ms over 6 s, and in brackets how late the generator sent at p99:

| For each site | Bare hops and syncs | 7224fecd |
|---|---|---|
| 8,333 | 3.9 / 9.4 · 4.9 / 14.8 · 3.4 / 10.3 · 4.3 / 32.1 | 11.6 / 53 (2.9) · 6.0 / 13.8 (0.7) · 8.8 / 29 (1.9) |
| 25,000 | 3.8 / 12.8 | 8.8 / 25 (3.5) · 17.4 / 47 (3.0) · 12.0 / 29 (1.6) |
| 50,000 | 3.7 / 9.6 · 4.6 / 11.8 · 3.5 / 7.2 | 94 / 3,381 (5.3) · 130 / 3,277 (3.2) · 109 / 4,653 (3.9) |

The generator sent every request, on about 1.5 cores at 50,000, but mostly missed its own bar of 1 ms. That hardly grew with the rate, and cores of its own (the last run of
each lower row) did not cure it. The bare program's reads within one machine had a p99 of 1.4 to 17 ms, so the machines' stalls are the likely cause.

## The question for five machines, with client and shard threads

One 32-core machine can give five nodes only five cores each, and its generator is late from 40,000 requests/s a site. On 8-core machines of their own,
does the gap to the bare hops and syncs close at peak, and what load does a site take?

Five 8-core machines, with nothing emulated and no link-time optimisation in either build. Writes' p50 / p99 in ms over 8 s, in turn, with `03ff1fcf` as the new build:

| For each site | Bare hops and syncs | 7224fecd | With the threads |
|---|---|---|---|
| 8,333 | 4.7 / 18 · 4.1 / 12 · 4.3 / 30 | 8.1 / 19 · 10.1 / 39 · 10.7 / 49 | 7.1 / 17 · 10.4 / 43 · 7.3 / 23 |
| 25,000 | 3.7 / 15 | 22 / 120 | 10.0 / 32 · 9.9 / 29 |
| 50,000 | 3.1 / 8.2 | 302 / 10,043 | 18 / 149 · 23 / 157, and 10.6 / 42 over WebSocket |

**The gap at peak did not close.** The median is still 1.5 to 2.6 times the bare one, and a core serves 5,000 to 5,500 requests/s where the release's serves 6,000 to 8,000. The threads pay from three times the peak.

The hosts kept 2 to 30% of the time that these machines wanted to run, and 15 to 40% on a second set, which we took for a profile. That set's bare median swung from 3.6 to 8.6 ms, so its times rank nothing. It did show three things.

- At peak the driver's time is three fifths our own code and a third the kernel's, and none of our functions has 1% of it. I had expected socket writes and wake-ups, which are about a tenth each.
- At peak an owner took 1.5 to 1.8 ms to reply with no shard threads, and 2.9 to 4.8 with them, though the gateway then waited less for the copies. A hand-off may be dear where waking a core means asking a busy host for it. These runs are too noisy to prove that.
- At 1,000 requests/s a site the median was no better than at peak, so at peak the gap is not a queue.

Both sets also found a crash that no local run had: under overload, nodes panicked in the count of a [window](windows.md). `6b01c989` fixed it.

## The question for thirty machines, with client and shard threads

One machine holds thirty nodes only to about 20,000 requests/s in all, and the peak is 250,000. The rough on-sale has never been served at that rate.
With the threads and the gateways' [windows](windows.md), is it served now? If not, which thread of which node is full? And does the smooth one hold while a site and one more machine freeze?

Their profile showed drivers that keep other metros' copies current, which one metro on one machine never does. So a second question: what does each cure gain there, in turn, and do fewer threads do better at peak?

A third, once one machine had shown threads that queue on one core beside idle ones: does keeping them apart shorten the tail there too?

## The question for 240 machines

Thirty now serve both on-sales at peak, and a frozen site, with nothing shed. But there the ten busiest objects take 5,000 requests/s each, and at full size 40,000, from 240 sites.
A region also gets eight times the changes to copy. Is the brief's whole load served, and if not, what is full? No smaller bed has both those rates and that many peers.

It was not, and the profiles of the full nodes were lost. So 36 machines, with only the sites of that region, at the rate that its busiest had: what fills a gateway there?

## The fifth time

All of those were run. Near writes' p50 / p99 in ms, with 1% of links slow unless it says otherwise. No run gave a wrong answer. The hosts withheld a fifth to a third of the processor time that the machines asked for,
and over half on the worst ones, which the bare program, with far less to do, suffers less from.

| Thirty 8-core machines, 250,000 requests/s | Build | Bare hops and syncs | Roost |
|---|---|---|---|
| Smooth | `8770f939` | 4.3 / 16 · 5.0 / 18 | 11.8 / 78, and 9.9 / 43 with no slow link |
| Rough, 25 s, no inlining between crates | The same | | 20 / 92, **with nothing shed for the first time** |
| Smooth, a second set | [Cheaper copies](copies-that-pay.md) | 3.9 / 12 · 3.5 / 11 · 4.3 / 16 | 12.7 / 52 · 9.5 / 31 · 9.6 / 49 |
| With one client thread and no shard thread | | | 9.7 / 59 · 11.2 / 35 · 9.8 / 42, at 28% more for each core |
| With one of each | | | 8.7 / 43 · 9.3 / 35 · 10.0 / 38, at 15% more |
| A site and one more machine frozen | | | Nothing shed. The longest wait for an orphan was 2.1 s, and the worst second had a p99 of 1.8 s |
| Smooth, a third set | And [listening rests](rests-that-listen.md), [nghttp2](http2.md), [rows in pages](call-path.md) | 3.3 / 11 | 10.5 / 44 · 12.9 / 44 · 8.6 / 24 |
| With two threads of each kind, pinned, and the generator apart | | | 9.0 / 38 · 9.7 / 56 · 7.3 / 27 |
| With one of each, likewise | | | 8.6 / 56 · 10.9 / 40 · 7.3 / 30 |
| Rough, 10 s, two of each and pinned | | | 12.8 / 52 |

Fewer threads are cheaper at peak and no slower, but a node must also stand a neighbour's load, so the counts stay. In the frozen run, the site that took the displaced users was a machine that got half of its time, and made 63 batches a second.
A shard's lead stays on such a machine: owners that lost 1.5 cores or more mostly had medians of 13 to 19 ms, and those that lost next to none 9 to 13. Handing over from a node whose rounds are held up, before it is full, is untried.

**240 six-core machines, 8 million objects and 2 million requests/s: missed.** One run each, near `3d0fb47d`. The bare program gave 5.0 / 23.

| | Answers a second | Not sent, since a generator had 50,000 in flight | Near writes' p50 and p90 | Checked |
|---|---|---|---|---|
| Smooth, 12 s | 1,855,000 | 6.8% | 42 ms and 5.9 s | 53 million requests |
| Rough, 15 s | 1,867,000 | 6.0%, and 360 unanswered | 1.2 and 12.6 s | 59 million |

In the smooth run two regions were overloaded. Gateways there were offered 20,000 requests/s and more, made 20 to 800 batches a second, and refused up to 25,000 tries a second. [Snapshot copies](copies-that-pay.md#what-is-left-and-is-now-the-limit) are
the largest cause that we found. The first release served this load at a p99 of 35 ms, on faster 8-core machines and with four drivers a site, before regions had copies. So by this measure we have gone backwards.

I should have profiled one busy region first: 36 machines showed the same thing for a fortieth of the cost. There, near writes took 39 / 1,660, with nothing shed.

A last question for thirty: what does the finished build give with its own choice of threads, over the whole minute of the rough on-sale?

At `39c1fa68` the smooth runs gave 10.3 / 38 · 11.1 / 51 · 10.8 / 54, the rough ones 13.9 / 218 · 13.0 / 63 · 14.3 / 113, and the bare program a p99 of 15 to 19. Two of the three rough minutes had a second with a p99 of 3 to 4 s, both about 30 s in. Each time it was the same machine, which led a busy sale while
its host withheld over three cores, and made 35 batches a second. Why both came at that moment is not traced.

## Questions for the sixth time

1. That machine handed over no shard, since every neighbour's driver ran for over 70% of the time. Does [judging them by their rounds](starved-leaders.md) end those seconds? One machine has no host that starves one node of five.
2. With snapshot copies off the driver, what is full next in a region of 36 machines?
3. If that region holds, do 240 machines serve the full load?

## The sixth time

Near writes' p50 / p99 in ms. No run gave a wrong answer. The first question has [its own entry](starved-leaders.md).

| 36 machines as one region, 18,056 requests/s a site, seeds 81 to 83 in turn | | For each core |
|---|---|---|
| Eight cores, before | 17.9 / 70 · 26.8 / 263 · 20.0 / 79 | 7,980 to 8,270 |
| The same code, built with a profile from another topology | 16.7 / 62 · 21.0 / 122 · 17.7 / 82 | 8,940 to 8,960 |
| [Copies off the driver](copies-off-the-driver.md), with no profile | 16.9 / 59 · 21.3 / 107 · 18.6 / 81 | 7,770 to 7,910 |
| Six cores, another set, at `12f16fb3` | 20.0 / 283 · 19.6 / 121 · 18.9 / 97 | 8,820 to 8,970 |
| With the driver at a niceness of -10 | 19.1 / 173 · 21.3 / 148 · 19.8 / 151 | 8,870 to 8,910 |
| That, with two client threads and one shard thread | 21.0 / 173 · 23.1 / 195 · 21.8 / 161 | 9,370 to 9,470 |

The region held, so 240 six-core machines ran the fifth time's smooth seed at `12f16fb3`. **They missed again:** 4.0% could not be sent, where it was 6.8, and near writes' p50 went from 42 ms to 24.
So 36 machines are too kind a model. Their ten busiest objects get a third of the requests that the full size gives them.

The full nodes were now the *members* of the hottest shards. Followers had just been given the reads that are ahead of a copy, and ran them on their drivers, whose own turns get as long as the rest of the round.
Rounds took 10 to 40 ms, windows closed, and gateways spent their cores on 25,000 refusals a second.

Those drivers also stood in the kernel's run queue for 35 to 40% of the time, and I expected a higher priority to give them half as much again. It took the mean wait from 18% to 16, made the generator twice as late, and gained nothing.
What they wait behind is not known. The commit "Try a higher priority for the driver" has the code, but the trial set the priority from outside, and that code was never run.

### The full load is served

Followers' reads then moved to client threads. At `846d9fd3`, with a profile-guided build and **eight** cores a machine, 240 machines answered every request of both on-sales, on the fifth time's seeds.
Three things changed at once, so we do not know what each gave, or whether six cores would now do. [The page of that time](figures-before-the-redesign.md#many-machines) has the figures.

- In the smooth run, the hottest owner ran 55,000 turns and 30,000 writes a second. The slowest node made 130 batches a second while its host withheld over three cores. Gateways near those two refused 1,000 to 3,000 tries a second, which the client repeated.
- **The rough run's latencies are mostly the generator's.** It had one thread on each machine, took 149 µs a request, and was 6.2 s late at p99. That also spared the nodes the top of each rush. I should have given it three threads.
  From the moment of sending, near writes took 17 ms at p50 and 615 at p99.
- The rough run was cut to 10 s to fit what we could spend, so no hold lapsed in it. No site was lost in either.

## Questions for the seventh time

1. Every trial of threads and rests on separate machines has been lost in their hosts' noise, which changes from one run to the next. If all nodes change variant together each second, within one run, which variants shorten the tail? Ten machines are the fewest with two metros.
2. At 240 machines, the rough run has never had generators that kept up, no site has been lost, and far snapshot reads miss their copies. Is the rough load served on time, do orphans answer in 2 s, and does a higher limit on changed rows bring those reads home? Each depends on the whole world's writes or on its busiest objects, so no smaller bed shows it.
3. Does an answer that needs any three of five syncs, and not the leader's, shorten the tail on five machines? Only separate machines stall apart from each other.

## The seventh time

The first and third questions have [their own entry](variants-by-the-second.md).

**My cure for the late generators was wrong.** I had blamed their one sending thread. But they were late at quiet sites too, and took 149 µs a request where thirty take 55. Each drew the requests of the whole world, 2 million a second,
to find its own, and on a starved machine that was more than a core could do. Three senders would have changed nothing. They now draw their first minute beforehand, and choose their threads by their own busiest second, where they had assumed an even share.

**Then I lost the reports of a run on 240 machines.** It had the rough on-sale, and the smooth one with a site and a neighbour frozen. Both ended with no wrong answer, by their exit codes. But most machines' files were too large to fetch,
and I gave the machines back without looking. No latency from it is known. The counters and profiles of 45 nodes did come back, and showed four things:

- Far reads missed because [holders were out of memory](copies-in-memory.md), with the limit on changed rows already at four times its old value. So that guess was wrong too, or only half of it.
- 5.8% of the average driver went on copying all that it knows of its peers into each parcel for a runner, and more on freeing that. It now sends only the peers that have changed. Five nodes have four peers, so no local profile had shown it.
- In the rough run, 3.2% went on inserting hints, and 1.1% on ranking every relay of a link. A hint's place is now guessed from its hash, which took a cold lookup among 1.3 million from 0.7 to 1.0 µs to 0.3 or 0.4, but for one disturbed trial of three. A probe ranks only the relays that could win.
- A gateway in a metro with a rush was offered 60,000 to 70,000 tries a second while it led 7,000 writes. It answered 40,000, and made only 40 rounds a second.

Questions for the finished build: do thirty machines still hold both on-sales, and if so, what do 240 give when rough, smooth, with a site lost, and during a deploy?

### The full size is worse

Both beds ran a guided build of `ef26efe3`, whose profile was taken on an overloaded machine. [The page of that time](figures-before-the-redesign.md#many-machines) has the figures.

On thirty, `846d9fd3` ran the same smooth seeds in turn, at 7.4 / 30 · 7.2 / 20 · 9.5 / 47 ms and 5,850 to 5,990 requests/s for each core. The new build served 5,830 to 5,840. **So all the work between them shows no gain there.**

On 240, the smooth seed that had given 13 / 191 ms now left 1.0% without an answer. We cannot say how much is the machines and how much is ours, since the older build did not run on this set.

- The set was slower: the floor took 6.3 / 35 ms, where it had taken 4.6 / 27.
- Nearly all failures were `gateway_busy`. Most refusals came from three gateways in one metro, whose neighbours answered 30,000 requests/s each. That build had just begun to take 256 new requests a round, and recovered from a flood in 5 to 10 s, which `5ff7d738` then shortened. **It is the first suspect,** and the cure has not run on machines.
- Holders now took mostly 250 to 700 MiB, and the copies' thread 30% of a core on average. Far snapshot reads were no quicker, but the overload hides what that change gave.
- With a site and its nearest neighbour frozen, every orphaned cart was answered within 1.8 s. Near writes to the lost site's objects then went from a p99 of 30 ms to 5 to 7 s, and were at 2 to 3 s when the run ended. That is not traced.
- The rough run passed the time limit that I had set, since drawing its requests took 100 s on the slowest machine. The run with deploys was cut off for the same lack of time.

## Questions for the redesigned threads

The new threads trade wake-ups and packets for shorter waits. A dilated run charges a packet what loopback costs, and a wake-up 25 µs. Both are several times dearer between virtual machines, whose hosts also withhold time.
Does the gain over the release hold there, at a site's peak and at three times that, and what does it cost in processor time? Ten machines are the fewest with two metros, and so with far links.

Ten 8-core EPYC machines, `world-10.json`, smooth, 100,000 objects, 10 s, in turn on the same seeds. The new build had far links, shard threads, readers and the driver's short passes, but not runs of calls or the cheaper door. It was built in 64 codegen units, and the release in one.

| Near writes, p50 / p99 in ms | Release 0.4.0 | The new threads |
|---|---|---|
| 8,333 requests/s a site | 14.5 / 95 · 16.6 / 84 · 11.1 / 69 | 13.0 / 79 · 12.0 / 65 · 13.6 / 73 |
| Requests/s for each core there | 5,110 to 5,450 | 4,420 to 4,520 |
| Packets for each write there | 2.5 to 2.9 | 3.0 |
| 25,000 a site, one run each | 16.8 / 5,501, and 353 unanswered | 16.8 / 208, all answered |
| The floor at 8,333, pooled over both metros | 6.9 / 29 · 5.8 / 42 | |

No answer was wrong. **The hosts withheld 29 to 38% of the time that the machines wanted to run at peak, and up to 69% on one,** and the generators were 5 to 8 ms late at p99. So this set cannot show a gain of 3 ms.

- At peak the new threads are no worse, and perhaps better: the two ranges overlap. They cost 18% more processor time. The p99 is about twice the floor's, where the target is 1.25 times.
- At three times the peak the release fell behind, and the new build did not. That is one run each.
- The floor's one metro took 10 to 21 ms at p99, and its other 24 to 64. Which machines a metro gets matters more than which build it runs.

## Questions for the eighth time

Dilated, the full size now has a p99 of 8.5 to 10.3 ms. That method steals no time, and charges a packet what loopback costs. Since the ten machines above, the node has gained runs of calls, a cheaper door, urgent packets and a new placement.

1. **Thirty machines.** Beside the release and the floor, what do the smooth and the rough on-sale take at peak, over a whole minute too? Where does a near write's time go, and does a lost site hold? One machine runs thirty nodes undilated only to a twelfth of that rate.
2. **240 machines, if thirty hold.** Are 2 million requests/s on 8 million objects served with nothing shed, smooth, rough and with a site lost at peak? Every earlier build that held on thirty or 36 met something new there, since the busiest objects get eight times the requests, from eight times the peers.

## The eighth time

**Both targets are missed.** Thirty machines serve the peak at 1.6 to 3.3 times the floor's p99, where the target is 1.25. On 240, the metros with the busiest sales are overloaded, as they are under the release, and a lost site there is not survived in time.
No run gave a wrong answer or lost a write, and no node crashed.

Each site had an 8-core machine with one node and one generator, and the leading generator had a machine of its own. Builds were plain `--release`. Each run had a fresh cluster, 6 s of warm-up and the new build's generator.
The floor ran on every machine at once, in fives, and is pooled. *Withheld* is the share of the time that the machines wanted to run and their hosts did not let them. Times are p50 / p99 in ms.

### Thirty machines

Zen 5, at 250,000 requests/s on a million objects. `b0f5fb7a` and the release, 0.4.0, took turns. Neither left a request unanswered in this table.

| Near writes, and the time withheld | The floor before it | `b0f5fb7a` | The release |
|---|---|---|---|
| Smooth, 10 s, seed 8101 | 5.0 / 21 | 11.9 / 70, 32% | 9.4 / 35, 27% |
| Seed 8102 | 4.5 / 23 | 11.4 / 57, 31% | 14.3 / 108, 38% |
| Seed 8103 | 4.6 / 25 | 10.0 / 42, 28% | 14.0 / 185, 37% |
| Seed 8103, with `--cores 3` | | 10.5 / 57, 30% | |
| Seed 8101, with no slow link, and four machines profiled | 5.7 / 29 | 9.6 / 55, 32% | |
| Rough, 60 s, seed 8111 | 4.6 / 22 | 11.9 / 78, 24% | Not run |
| Rough, 15 s, seed 8112 | | 15.7 / 67, 29% | 12.6 / 74, 29% |
| Seed 8113 | 5.4 / 25 | 14.3 / 108, 27% | 13.6 / 144, 28% |

**These runs do not rank the builds.** The smooth p99 follows the time withheld, whichever build runs. The rough pairs lost equal time, and there the new build has the worse median and the better tail. The rough minute had three seconds with a p99 of 350 to 440 ms, and no other over 120.

Three differences show in every pair:

| | `b0f5fb7a` | The release |
|---|---|---|
| Requests/s for each core, smooth | 4,400 to 4,660 | 5,040 to 5,230 |
| **Snapshot reads from another continent, p90 in ms** | **124 to 166** | 12 to 46 |
| Elections and moves in a smooth run | 31 to 102, and 1,900 to 3,900 | 0 to 10, and 190 to 300 |

- The far reads are a regression, and are not traced. Over a tenth take a trip overseas. [Quotes for copies](bytes-between-nodes.md) are one suspect, since each copy has an eighth of the full size's readers here. The elections and moves are another.
  The counters point to the second. Gateways that sent 3 to 10 snapshot reads a second to owners under the release sent 60 to 130 in the first run. But in the one run in which two of the release's nodes limped, some of its gateways sent about 50 too. A gateway has about 400 far reads a second, so 40 are enough to move the p90.
- Five to twelve of the thirty nodes were judged to limp in each smooth run, with or without slow links, against one at most for the release. A node that lost three quarters of its time led nothing, as intended. But its neighbours were often starved too, and one node was trusted again 5 s later.

**Where a near write's time goes.** With no slow link its median was 9.6 ms, beside the floor's 5.7. The stages' medians include far writes, and overlap.

| | p50 in ms |
|---|---|
| A bare TCP round trip between two machines | 2.8 |
| The gateway sends | 0.2 |
| The owner's queue, turn and sync | 2.4 |
| A follower takes entries, syncs and reports | 1.5 |
| Of each of those two, the sync | 0.6 |
| The gateway has the owner's reply, and awaits the copies | 1.6 |
| The processor time of a thread's round | 0.09 |

So three hops are over 4 ms of it, and the owner and a follower each spend 1 to 2 ms on neither syncing nor computing. That is rests, and waits for a core. With its own choice of threads, the new build kept none 70% busy in a smooth run, and the profile is flat.
A node used 1.8 cores, its generator 0.45, the tunnels 0.4 and the kernel's workers 0.4. Four shard threads were each a tenth busy, woke 3,400 times a second between them, and stood in the run queue for two thirds as long as they ran.
I expected fewer threads to shorten that wait. With `--cores 3` they waited a fifth as long and a core served 17% more, but writes were no quicker. That is one run.

The bare round trip took 2.6 to 2.7 / 8 to 11 when idle, 2.2 to 2.9 / 14 to 19 beside the floor, and 2.8 to 3.8 / 12 to 32 beside the on-sale. A script timed it, whose own wake-ups are included.

**A site and its nearest neighbour frozen,** 4 s into 12. The site was the busiest sale's, with 35,000 more carts.

| | Near writes' p99 in the seconds before | Longest wait for an orphan | Afterwards |
|---|---|---|---|
| Seed 8104, `b0f5fb7a` | 405 to 803 ms | **6.9 s** | All answered, but the p99 was still 0.9 s after 7 s |
| The release | 48 to 89 | 1.1 s | As before within 2 s |
| Seed 8105, `b0f5fb7a` | 69 to 88 | 1.7 s | As before within 2 s |
| The release | 320 to 8,600 | 14.6 s | 58,542 were never sent |

Each build failed once, in a metro that was starved before the loss. In the first row, three of the four survivors each lost 3.4 to 4.6 cores to their hosts. The fourth answered 38,000 requests/s, and all four refused calls.
No run met the target of 400 ms. These runs came before the change that resumes a failover's calls sooner.

### 240 machines

Zen 4, at 2 million requests/s on 8 million objects, with the code of `668c1e2e`. One run each. **This was the slowest set of that size so far:** the floor took 7.6 / 40 before and 7.4 / 39 after, with half of its time withheld. Roost's runs lost 32 to 37%, and the worst machine over three quarters.
The bare round trip took 3.1 / 14 when idle, 4.0 / 26 beside the floor, and 5.7 to 7.3 / 38 to 52 beside the on-sale.

| | Near writes' p50, p90 and p99 | Unanswered or unsent | For each core | Checked |
|---|---|---|---|---|
| Smooth, 12 s, seed 8201 | 27 ms, 295 ms, **10.1 s** | 294 of 23.9 million | 3,950 | 55 million |
| The release, on that seed | 33 ms, 1.6 s, no answer | 4.4% | 4,080 | 55 million |
| Rough, 10 s, seed 8211 | 38 ms, 157 ms, **3.4 s** | None | 3,790 | 51 million |
| Smooth, seed 8202, with two of Singapore's seven sites frozen | 28 ms, no answer, no answer | **9.7%** | 3,660 | 55 million |

- **The smooth run was not keeping up.** Its worst requests ended when the load did, so a longer run would have shed more. About 7,000 calls were given up, counting the warm-up's. Half of the owners had a p99 under 80 ms, and the ten busiest objects' writes had a median of 205.
- The release did worse on that seed, but its run also lost more time: 37% against 32.
- The rough run fell behind early, and answered slightly more than it was offered in its last seconds. Its busiest objects' worst writes still ended only with the load, so ten seconds do not show that it would last.
- **The lost site's metro had collapsed before the loss.** Seed 8202 puts both of the two busiest sales there, and the world got 1.8 million answers a second before the freeze and 1.7 after. Survivors gave 3,000 to 8,000 good answers a second and up to 82,000 refusals, and their drivers made 24 to 170 batches.
  Some orphans were never answered, so the run says nothing of how long a failover takes. Near writes in other regions kept a p99 of 143 ms.
- Snapshot reads from another continent took 118 ms at p50 in the smooth run, and 45 under the release.

**What was full: whole machines, and no one thread.** In the hot metros of the smooth run, the generator took 1.1 to 1.6 cores, the tunnels 0.3 to 0.7, and the host up to 2.3. The drivers ran for 43 to 60% of the time, and stood in the run queue for 26 to 42%.
Client threads waited about as long as they ran, and shard threads longer. Once a gateway refuses, the retries feed it: the nodes that refused most sent up to three refusals for each good answer, and the generator pays for those on the same cores.

A repeat of that seed, for profiles alone, was far less overloaded: Paris hardly refused, and Delhi's nodes refused 1,700 to 3,900 calls a second. So this set is at the edge. The profiles were flat. On a machine in Paris or Delhi, the largest entry of the node was copying memory, at 0.06 of a core on the driver.
The copies thread is the only one whose load grew much from thirty machines, from 0.12 of a core to 0.34 on average and 0.72 at most.

**What these runs cannot say** is whether eight cores of its own would carry a hot metro's node. The generator shared them, and the hosts took a third. The sixth time's 13 / 191 was on a set whose floor was 4.6 / 27, with a guided build.
Next time I would give the hot metros' generators machines of their own, use the guided build, and look at the floor before spending a run.

### The generator draws ahead again

The seventh time's cure for late generators had gone with [the work that was not kept](work-that-was-not-kept.md). Each of 240 would again have drawn the whole world's requests while it sent, and given the busiest site one thread.
`586f4d0a` brought it back before the large runs. A request then cost the generators 54 to 58 µs, as on thirty, where the sixth time's cost 149. In the rough run they were 14 ms late at p99, where they had been 6.2 s. On the overloaded machines of the smooth runs they were still late, for a p99 of 265 and 450 ms.

The reports all came back this time. Each machine kept a compressed summary of a few kilobytes, and the leader checked one run while the next began. Gathering the samples, from one generator after another, still took about half of each run's three minutes.

## Questions for the ninth time

1. **One machine of 32 cores that does nothing else.** Where does the time go at full size on the hard seed, now that ids follow from it and any leader parts hot objects? Which of a lost site, twice the load and the rough on-sale is worst? A machine beside compilers spoils these runs.
2. **Thirty machines,** once starved nodes and hot objects are mended. In turn with `b0f5fb7a` and beside the floor, what do near writes take, and do elections, moves and far reads come back to 0.4.0's? Only real hosts withhold time as real hosts do.

## The ninth time

[Where the time goes](where-the-time-goes.md#before-the-collapses-were-mended-2334549d) answers the first question.

Thirty 8-core EPYC machines and one for the leading generator, at 250,000 requests/s on a million objects, smooth, 10 s after 6 of warm-up. `fdca7e54` and `b0f5fb7a` took turns, both in 64 codegen units, each run on a fresh cluster. No answer was wrong, and none was missing.
**This set was far calmer than the eighth's,** so it says little about starved nodes. Times are p50 / p99 in ms.

| Seed | The floor nearest in time | `fdca7e54` | Withheld | Elections | `b0f5fb7a` | Withheld | Elections |
|---|---|---|---|---|---|---|---|
| 9101 | 3.4 / 17 | 6.7 / **33** | 10% | 80 | 6.8 / **19** | 9% | 42 |
| 9102 | 3.0 / 7.0 | 7.0 / **20** | 11% | 8 | 6.7 / **19** | 10% | 15 |
| 9103 | 3.4 / 12 | 6.7 / **18** | 11% | 9 | 7.0 / **23** | 12% | 17 |
| 9101 again | 3.5 / 22 | 7.8 / **37** | 16% | 94 | 8.1 / **82** | 13% | 149 |

**The p99 does not rank the builds, and the target of 1.25 times the floor is missed,** at 1.5 to 2.8 times. The floor itself varied threefold. Two things differ in every pair:

| | `fdca7e54` | `b0f5fb7a` |
|---|---|---|
| Requests/s for each core | 4,020 to 4,110 | 3,720 to 3,770 |
| Packets for each write | 3.6 to 3.9 | 4.1 to 4.6 |

Snapshot reads from another continent had a p90 of 8 to 11 ms in both, but for the last pair, with 18 against 158.

**Leads bounce while a link is slow.** Seed 9101 aims slow links at Tokyo for 3 s. In that time its shards were handed over 80 times, and one of them twelve times, while the p99 went from 20 ms to 147. Both builds do it, and no dilated run had shown it. `9a52bb83` then gave leads a rest, which has not run on machines.

**Two of Tokyo's six sites frozen,** 4 s into 12, one run each:

| | Withheld | Longest wait for an orphan | Near writes' p99 in the seconds after |
|---|---|---|---|
| `fdca7e54` | 22% | **2.2 s** | 1,991 · 770 · 58 |
| `b0f5fb7a` | 17% | 1.4 s | 1,352 · 1,319 · 61 |

The new build was worse, since [its survivors refused the backlog](bugs/quick-failover-sheds-its-backlog.md). That was fixed afterwards, in the simulator. A first try of it froze nothing, because each machine had worked out the moment from its own clock.

**We did not go to 240 machines,** since thirty do not meet their target. The dilated full size on [shared hosts](shared-hosts.md) stands in for them.
