# Looking for slack in the driver, client and shard threads

**Problem.** At full size a request cost 404 µs on an EPYC beside compilers, and a median driver was 78% busy. The aim was to take processor time out of three kinds of thread, with no change of behaviour.
**It is missed: the changes that were kept save about 1% in all.** No target for one hot object, the door or TypeScript is met either. A model did this work. All figures are [dilated](full-size.md), and of builds in 64 codegen units.

## Where it goes

`b0f5fb7a`, smooth, seed 3, over 1 s: 290,000 samples, of which the busiest instruction has 0.4%. The seventy busiest have an eighth of the time in Roost's own code.

| Thread | µs a request | Its largest parts, in % |
|---|---|---|
| Client | 125 | Routes and the reply 17, HTTP/2's frames and headers 19, snapshot reads 12, `send` 10, tokio and `epoll` 12 |
| Driver | 93 | Peers' messages 22, ending the batch 16, waking other threads 6, runners' reports 5, clients' requests 4, `memmove` 5 |
| Shard | 77 | Handlers 12, ending turns 12, mail 14, the output gate and chores 11, sealing 9, waking and sleeping 9 |

The instrument's clocks are another 7 to 10% of each. The ten busiest nodes have the same profile, so nothing there grows faster than the load.

**The cost follows the wake-ups, and not the requests.** A request brings two of them. On an idle EPYC it costs about 340 µs at 2 million a second and 227 at 4 million. One hot object's costs 72.
A single load that misses the caches shows as 0.5 to 1 µs. Ten sites beside compilers cost nearly what 240 do, 373 µs.

## What each change gains

Builds ran side by side in one metro, on cores that compilers shared. Totals there differ by 3% between equal builds, so each change is judged by its share of one pair of profiles.

| Change | Its share of the thread, % | |
|---|---|---|
| **A leader reads the row of its service only when its members change.** It did so whenever its log was trimmed, which is nearly every step | Shard: 1.0 to 0.2. On the busiest nodes it had been 1.9 | Kept |
| **Batches that pass between threads start with room for 16.** Each had room for as many as the last, and most then grew | Shard: 1.2 to 0.5. Driver: 0.5 to 0.3 | Kept |
| **`Roost-Owner` stays out of HTTP/2's table,** where each name was one more entry to search. A response is about 14 bytes longer | Client: 2.7 to 2.4, with five owners. With 240 it had been 5.5, and was not profiled again | Kept |
| Prefetch the links, envelopes and unacknowledged packets of all of a round's inputs | Driver: 5.5 to 4.4, and 1.1 to prefetch | [Lost](patches/prefetched-rounds.patch) |
| Prefetch a runner's state as its step begins | Shard: 1.0 saved elsewhere, and 1.0 to prefetch | Lost, in the same patch |
| All five together | 384 µs to 378, 410 to 405, and 276 to 282 | |
| Link the 1,790 hottest functions side by side, by a linker script made from the profile. They had lain on 1,640 pages of 66 MB | 405 µs to 415, and 282 to 292. The link takes 25 s longer | Lost |
| Huge pages for the heap, on ten sites | 373 µs to 368, for 92 MiB more a node | Lost again |

### The instrument overcharged drivers

For each `pwrite` it asks `/proc` whether the file is the log. That was meant to stand in for the cost of a write to the log. But a driver now also writes [a mark](streaks.md) after each sync, and paid for the question as well as the write.
The question is now free when the write is made. Two runs of each gave 82.9 and 83.6 µs of the driver before, and 79.4 and 80.3 after. **That is no gain of the product,** and 0.4.0 writes no mark. Earlier figures of this version have the 4% in them.

## What is full in the other targets

`scripts/full-size --topology topologies/one-metro.json --seconds 1 --no-checkpoints`, on `b0f5fb7a`, one run each, on cores of their own beside compilers. Every answer was right.

| Load | Near writes' p50 / p99, ms | What is full |
|---|---|---|
| `--hot-object --rate 130000` | 4.5 / 5.9 | Nothing. The queue's thread is 83% busy, at 6.3 µs a join, and its driver 62% |
| `--hot-object --rate 160000` | 32 / 100 | That thread |
| `--rate 500000 --browsers 3800 -- --threads 8` | 71 / 1,187 | All four client threads, at 39 µs a request. Nodes use 7.3 cores, and two passed eight for a moment |
| The same at 425,000, while the machine was busier | 96 / 884 | The same, at 47 µs |

- **One hot object.** The handler is a fifth of its thread, ending calls a sixth, and each step's own work a quarter. [Runs of calls](runs-of-calls.md) says what 300,000 a second would take.
- **The door.** The kernel has 28% of a client thread, nghttp2 18%, routes and the reply 17%, and snapshot reads 15%. A fifth thread would not fit in eight cores, so the whole node must get cheaper.
- **TypeScript at full size.** No node stopped this time. The ten busiest objects fill their shard threads, which cost 96 µs a request against about 55 in Rust, and near writes' p99 is 1.5 s.
  In an undilated profile at a low rate the engine was a quarter of those threads, and no function of the host had over 3%.

## Not built

| | Why not |
|---|---|
| Run a hot object's reads on the shard threads that sleep | The only step that we see to be large enough for TypeScript. A read that is away holds a view, so each write would copy the staged rows, and the watchdog knows one call of a run at a time |
| No step for an ack if every reply was provisional | About 5% of shard threads, by my estimate. The timer for a late commit would bring the step anyway, and snapshot copies would hear later |
| Free acknowledged packets on another thread | They are 4% of a busy driver. It only moves the work, and the driver's next blocks would be cold |
| Box calls and replies in their envelopes, which have 344 bytes | About 1% of the driver, by my estimate |
| Keep the places of the class and the id in an object's key | Finding them takes 240 instructions each time, but only 0.4% of these threads |

## Wrong guesses

- That the slow loads were walks of the page tables. Neither huge pages nor packed code showed it.
- That waits for memory could be overlapped. Each prefetch cost what it saved.
- That idle peers and shards were visited too often. That is about 5% of a driver, as [before](short-rounds.md).

What is left is fewer wake-ups, which [cost latency](short-rounds.md#the-length-of-a-rest), and [the profile-guided build](profile-guided-builds.md), which `scripts/package` makes and `scripts/full-size` does not.
