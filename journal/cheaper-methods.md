# Trying to halve a TypeScript method

## The problem

A saturated core serves 0.55 as many requests of the on-sale in TypeScript as in Rust, and the target is 0.75. That needs [a method to cost half as much](typescript-on-sale.md).
**It is missed: these changes take about a tenth off.** So are the targets for routes. A model did this work.

## Method

Ten of the sale's calls in turn, on rows in memory, for 0.8 s. Each figure is the mean of their tenth percentiles, from the best of four runs in turn with the others, on a busy Xeon. *Cold* sweeps 3 MiB before each call, which is nearer to what a node sees.
Each gain is against the build just before it.

| Change | Warm, of 18.3 µs | Cold, of 30.4 | Kept |
|---|---|---|---|
| Find the marked cards eight at a time | 1% | 2% | Yes |
| Keep the shapes of declared types, closures and iterators in the image | 4% | 3% | Yes. A route with one call gained 8% |
| One generator for a list's range, where two were nested | 4% | 4% | Yes. All of it is in `recent`, which gained 14% |
| A field's methods bound straight to the host's functions | 2% | None | No |
| Fill the holes of the engine's pools, so that a run's blocks are adjacent | None | 1% | No. It is in 05a92e29 |
| Cards of 128 bytes | None | None | No |
| Have the engine free nothing in a short run | 2% | 7% | No, and it is in that commit. Routes gained 11%. It patches two of the engine's functions, and a long run would have to turn it off |
| Cranelift's inlining | 4% | Lost in the noise | No, and it is in that commit. It takes 2.5 times as long to compile the engine |

Fewer calls of the engine for an untyped result, and fewer promises in `fetch`, were kept and not timed apart.

These only show what could be gained, since they break the sandbox. They are single runs.

| Without | Warm |
|---|---|
| Restoring the memory | 15% |
| Marking the cards, beyond that | 2% |
| Fuel | 7% |

## Where a cold method's time goes

| Part | Share |
|---|---|
| The engine, running the method | 39% |
| The host's functions: rows, timers and their conversions | 24% |
| Restoring the memory | 10% |
| Taking the result | 7% |
| Arguments, entering and leaving, and the rest | 20% |

The engine's time is spread over 177 functions. Dispatch is a quarter of its interpreter. `JSON.stringify` of three properties takes 5.5 µs, and `new Response("1")` 5.

## Not built

| Lead | Why |
|---|---|
| Reuse a read's answer while its rows are unchanged | Readers already reuse one within a version. On a hot hall or room, each write changes the row that `counts` reads, and `seat` and `position` seldom repeat their arguments. We estimate a tenth of the gap, mostly on baskets, and none on the hottest objects |
| One crossing for a run of calls | A crossing costs under 1 µs. The rest of an empty turn is the restore, without which one call could leave state for the next |
| Read the engine's objects straight from its memory | It might save a tenth. This build of QuickJS has layouts of its own, and a mistake would store wrong data |
| Have the turns' watchdog oversee routes and effects | Theirs is no thread, but a task that adds threads to a pool while work waits. All of its logic would stay, and each pool would also have to wake that watchdog |

## In a cluster

One metro at 28,000 requests a second for each site, **dilated**, had a near writes' p99 of 7.0 ms in TypeScript, with every request answered. That was one run, with no Rust beside it.

**At full size the hottest halls and rooms still fall behind.** Their calls were refused as `overloaded` throughout the one run, and no other class's were. It gave no figures, since one node began an orderly stop near its end. We did not find what asked it to.

Five one-core nodes on shared cores, offered more than they could take, served 15,200 to 18,050 requests for each core-second, and 13,400 to 19,700 before. Rust served 23,700 to 27,800. Those are three runs each, and too noisy to show a gain.

## Routes and payments

A route that makes one read took 112 µs against the read's 36, on shared cores and before these changes. Of that, 37 are in the engine and the host's functions, and 12 in saving and restoring its memory. Twice the read would leave the route 36 in all.
A payment took 415 µs in one run, with the connections kept, of which 239 are the effect's own, mostly its rows on five nodes.

## Wrong guesses

- That marking a card at each store was a large part of the engine's cost. It is nearly free.
- That the interpreter's dispatch had been compiled badly. It is about twenty instructions.

## What stands in the way

The engine: an interpreter with no inline caches, built for size, inside WebAssembly. Building our own for speed, or compiling an app's methods ahead of time, is the only step that we see to be large enough.
