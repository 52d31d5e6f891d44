# Variants that take turns by the second

Some of this describes `d0b1fbd1`, whose changes for speed [were not kept](work-that-was-not-kept.md).

**Problem.** On separate machines, two runs of one build differ by a factor of two at p99, since their hosts withhold time in spells. [Three runs of each variant](separate-machines.md#the-fifth-time) had hinted that pinned or fewer threads were quicker, and proved nothing.

**Method.** Every node chooses its variant by the time of day, so all change together each second, and the generator reports each second apart. A spell then falls on all variants alike. A minute ranks eight of them to about 4% at p50 and 10% at p99.
It cannot time anything with a memory of over a second. The branches `phases-trial` and `phases-trial-2` have the switches.

Figures are near writes' p50 / p99 in ms, as geometric means over a variant's seconds, at 8,333 requests/s a site on 8-core machines. A whole run's p99 is higher, since its worst seconds weigh more.

## Threads and rests

`world-10`, with 1% of links slow.

| First set, 8 seconds each | |
|---|---|
| As built | 8.0 / 26 |
| The driver runs up to 64 calls itself | 7.8 / 29 |
| Rests twice as long | 8.3 / 28 |
| No rests | 7.5 / 29 |
| The log's write begins on the driver's thread | 8.3 / 27 |
| Node and generator share three cores | 9.5 / 38 |
| One core each for the driver, all other threads, and the generator | 10.5 / 77 |
| That, with 64 calls, long rests and that write | 9.2 / 38 |

| Second set, 16 seconds each | |
|---|---|
| As built | 8.0 / 19.5 |
| The driver, each client thread and the generator pinned apart | 8.2 / 19.6 |
| Only the driver apart, or it and the generator | 8.2 / 19.2, both |
| Only the generator apart | 8.0 / 19.7 |
| Slices of 0.2 ms from the scheduler | 8.1 / 19.8 |
| The driver in the real-time class | 9.7 / 31 |
| All serving threads in it | 10.2 / 31 |

**Nothing beat the node as built.** I had expected pinning to, since client threads stand in the run queue nearly as long as they run. I had expected packing to, since a sleeping core must be asked back from its host. The earlier hints were noise.

## Who must sync

Five machines with no slow link, 24 seconds each. The bare hops and syncs took 4.2 / 11.5 before and 3.8 / 10.0 after, on one of them.

| | |
|---|---|
| As built | 6.15 / 15.6 |
| Any three of five syncs answer, and the leader's begins at once | 6.07 / 14.3 |
| That, and three hops for every near write | 6.03 / 14.3 |
| The first, and all four followers always race | 6.20 / 15.5 |
| All of those | 5.96 / 14.3 |
| And a finished sync ends a rest | 6.02 / 14.7 |

The errors are 2.5% and 7%, so the gain at p99 is barely beyond them.

## Where the rest is

- **The floor is slower beside a load.** At 400 requests/s it took 2.7 / 6.4 on an idle machine, and 4.0 to 5.7 / 9.5 to 12.9 on ten that ran the on-sale at the same time, whose writes took 8.3 / 20. So part of our gap is what our packets and cores cost the machine, and not a wait in the node.
- **The tail follows the machine.** In one history, writes that one calm machine both took and owned had a p99 of 8.7 ms. On the others it was 12, 15, 19 and 38. The last also ran the leading generator, which was gathering a trace.
