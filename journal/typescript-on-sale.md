# The on-sale in TypeScript

## The problem

Every headline was for classes that are compiled in, which no tenant can deploy. There was no TypeScript sale to copy, and the generator could load one only if it took over
the compiled-in names. The target is 0.75 of Rust's answers for each core, with the same p99 at peak. **It is met for each core at a site's peak, and missed at saturation and at full size.**

A model wrote the app and took these figures. No change to the runtime's speed was made.

## Choices

| Question | Chosen | Not chosen, and why |
|---|---|---|
| How people copy it | `roost new --on-sale`, which brings the SDK and the client along | Installing it in the clone. It would need two other packages built first, and could not be moved out |
| Class names | Its own: `room`, `hall`, `basket`, `lounge`. The generator maps them | The compiled-in names. Taking those is for good, so a later plain run would have measured TypeScript without saying so |
| What the command deploys | A release in the repository, which CI makes again and compares. A fresh copy gave the same release id | Bundling at run time needs Node.js. Bundling in `build.rs` would make every Rust build need npm. The price is 1.1 MB of engine in the repository |
| The page | A server of its own | Routes, since an app cannot import a page |
| A payment | Seats are reserved with no time limit, and then charged | Charging under a hold that can lapse. Each slow payment would then need a refund |

The hall keeps each buyer's seats and a timer for each held seat, as a real one must, so the load pays for those. The load runs no order, payment or watch.

## Beside Rust

One metro of five nodes, with no slow links. The two languages ran in turn, with seeds 1 to 3, on cores of their own on a busy machine.
The build has 64 codegen units and frame pointers. Every answer was right.

| | Rust | TypeScript | Ratio |
|---|---|---|---|
| A site's peak of 8,333, two cores a node: requests for each core-second | 7,346, 7,404, 7,460 | 5,755, 6,004, 5,915 | 0.78 to 0.81 |
| Near writes there, p50 in ms | 4.7, 4.7, 4.6 | 5.5, 5.3, 5.5 | |
| Their p99 | 10.7, 20.5, 14.6 | 10.9, 10.0, 11.7 | Lost in the noise |
| Saturated, one core a node: answers a second for each core, in the median second | 28,000, 25,600, 25,300 | 15,200, 15,000, 12,800 | 0.51 to 0.58 |

```sh
export TOPOLOGY=topologies/one-metro.json
CORES_PER_NODE=2 scripts/bench on-sale --typescript --rate 41667 --objects 40000 --seconds 6 --warmup 2 --slow-links 0 --line
CORES_PER_NODE=1 scripts/bench surge --typescript --rate 5000 --surge-rate 170000 --objects 20000 --seconds 9 --warmup 1 --slow-links 0
```

The first ratio flatters TypeScript: at that load most of a node's time goes on waking up, in either language. It adds 34 µs to a request at peak, and 28 at saturation.

At full size, **dilated**, one run each of one build on 32 quiet cores (`scripts/full-size [--typescript] --seed 1 --seconds 1 --no-checkpoints`):

| | Rust | TypeScript |
|---|---|---|
| CPU a request | 290 µs | 374 µs |
| Near writes, p50 | 6.6 ms | 7.0 ms |
| p90 | 12.9 ms | 1,288 ms |
| p99 | 111 ms | Never answered: the generator could not send 1.5% of its requests |
| p90 of halls, rooms, lounges and baskets | 16, 13, 14 and 8 ms | 2,834, 2,014, 164 and 9 ms |

That build came just before hot objects were moved to shards of their own, and its Rust figures are poor too: on another machine, 0.4.0 has 213 µs and a p99 of 14 ms. Measure both again.
Still, baskets were well and no shard thread was over half busy, so what falls behind is most likely a hot shard, which runs one turn at a time. That was not traced.

Under `chaos` for 40 s and `site-loss` for 12 s, on ten nodes at 3,000 requests a second, the checker found no wrong answer in 179,018 and 178,160 requests.

## Where the time goes

`perf record -g` for 3 s of the first row's load. Times are in µs for each request. The sampled run cost 195 µs against Rust's 135, of which methods were 51 against 9.
That gap of 60 is well over the 34 of runs with no sampling, so trust the shares more than the sizes.

| Part of the 51 | µs |
|---|---|
| The engine, running the method | 17.8 |
| Results, keys and written values, from JavaScript to JSON | 7.6 |
| Reading and staging rows, which Rust pays too | 5.6 |
| Arguments and rows, from the host's values to JavaScript | 5.1 |
| Parsing and checking their JSON | 4.1 |
| Finding and restoring the written memory | 2.6 |
| The rest of the host: entering and leaving the engine, copies, looking the method up | 8.5 |

- Snapshot reads are 23 µs of the 51, and owners' turns 28.
- The other 18 µs of the gap are outside methods, spread over sockets and consensus. The likely cause is that the engine evicts the rest from the processor's caches, but this machine has no counters to show it.
- Conversions included, 23.5 µs are in the engine's code, spread over 209 functions and 65 KiB. The interpreter's loop has 7.2, a function that looks properties up 1.5, and the next two, which allocate and free, 1.2 and 1.0.
  Functions were named by matching samples with the symbols of the cached machine code, and with the module's exports.

**Wrong guess:** that a profile would show one or two cheap fixes. No function of the host has over 3 µs, and the largest are `memmove` and the scan for written memory.

## The roofline

A saturated Rust request takes 39 µs, so 0.75 allows TypeScript 13 more, where it takes 28. At full size the ten busiest objects average 40,000 requests a second, and about half of those need the owner.
That leaves 50 µs for a call, all included, and less for the very busiest or for two in one shard. A short queue needs half of it idle, and a hold alone [takes 21](../docs/internals/sandbox.md). Both goals need a method to cost half as much or less, or to run less often.

## What the runtime should do, by gain

The gains are estimates from the profile. None has been built.

| | Change | Gain, of the 51 µs | Note |
|---|---|---|---|
| 1 | Keep a read's answer, by object, method and arguments, until a row that it read changes | Up to the 23 of snapshot reads, and some owner reads | A read has no clock and no caller. It needs the same read sets as waking fewer watches, so build them once. Hits will be fewest on the objects that change most |
| 2 | Run a hot object's reads beside its writes, on other threads | None, but it takes about half of the calls off the one thread that limits the full size | Helps Rust too |
| 3 | A faster engine: one that is built for speed, with inline caches, and an allocator that never frees within a turn | 6 to 10 | The npm package's module seems to be built for size: it has 0.7 MB, where its notes say 1.4. It would mean building our own |
| 4 | Convert in one pass between JSON and the engine's values, with no tree of the host's between, and keep a shape for each declared type in the image | 6 to 8 of those 17 | The checks of types must stay the host's |
| 5 | Give a range's rows in batches, without two nested generators | 2 to 3 | `next` alone is 5.7. Only rows that are used may count as read |
| 6 | Mark no card for a store to the engine's stack, and keep a summary of the cards | 2 to 3 | The stack must then be cleared some other way |

It takes 1, 3 and 4 together to halve a method.

## Gaps that the app met

- An app cannot serve a page, and the client is not published, so the example brings its own server and a copy of the client.
- `roost dev` ignores tokens, so only the tests with no cluster exercise `allow`. Nobody can watch the chart before signing in.
- Each buyer's watch of their own seats runs again at every write of the hall. The page starts it only after admission.
- A method cannot ask whose `owner` an id has, so the order parses its own id.
- `hosts` is fixed in the code, so the bank's address is in two places. Charges had no limit on how many run at once, and [now do](kept-connections.md).
- A method that returned nothing could not be the target of `ask`, by a fault in the SDK's types. That is fixed.
- A `World` runs no effect's handler, so only the test on a cluster reaches `src/payments.ts`.
