# The full size on one machine

## The problem

The main job's number is near writes' p99 at 240 sites and 2 million requests/s. Runs on 240 machines were too dear to repeat, and their hosts stole so much time that they gave 191 ms and said little about the design.
A prototype showed that one machine can run that size if every clock is slowed. But it needed a patch of 770 lines in the node, read back only a sample, and knew the driver by name. The node's threads are about to change, and every target compares with release 0.4.0.

[The manual](../docs/internals/full-size.md) says how the instrument works. This says why.

## No change in the node

The patch did four things for the emulation. Each could have become a hook in the node, but then no earlier commit would run.

| The patch | Options | Chosen |
|---|---|---|
| A fake log, whose syncs take 0.3 ms | Refuse `io_uring`, so that the log's thread syncs: simple, but it is not the path that production takes. Keep the log in memory: a gigabyte for each second of load. Or hold each submission back from the kernel until it is due, and turn it towards `/dev/null` | The last. It needs the layout of the submission queue, and aborts on any other use of a ring |
| A sleep before a thread shows another its result | A timer signal on processor time: the kernel checks those only at its ticks. Hooking `memcpy`: a cost on every copy. Or a shorter lead for threads that use no socket, and a count of the work that escaped | The last. In the release 1 or 2% of the driver's, client threads' and shard threads' work is unpaced, and 46% of the copies thread's. So copies are a little fresher than they would be |
| Counts of bytes by kind of message | Count at the socket, and take away what the generator received | That. It gives 1,846 bytes a request where the patch gave 1,850, but not the share of snapshot copies |
| A gate and a digest in the generator | The generator is always the working tree's, so it can simply have the options | `--ask-start`, `--save`, `--trace-warmup`, and owners ranked by their misses |

The prototype kept timers inside `epoll_wait`, and knew tokio's token for its waker. Here a timer is an `eventfd` that its thread rings when it is due, so the kernel delivers it to whatever waits.

## Smaller choices

- **Checkpoints.** Showing nodes a small disk would make them checkpoint early, but small and eight times too often. Instead the cluster idles until it is 18 s old, when its own schedule begins. That takes 48 s. In one run 28 nodes checkpointed, where the schedule predicts 30, and five were among the busiest 24.
- **Stages** are traced in the warm-up. The probes take a lock for each message, on the very threads that are full. The price is half a second more of warm-up, and that faults are traced only on request.
- **Several windows on one cluster** are not built. Start and warm-up are about half of a run, but most comparisons are between builds, which need new clusters, and one report would mix the windows.
- **Cleaning up** is left to the kernel: the disk and the network are in namespaces, and each process dies with its parent. That also holds after `SIGKILL`.
- **Eight cores** are flagged and not enforced. To enforce them would take a scheduler inside the instrument, and the busiest node uses 4.5 at its peak.

## Figures

Smooth, seed 2, K = 0.58, on 12 of 32 cores (Intel, model 207). Compilers took about half of those twelve all along, with a load average of 80 to 750. So a run of 3 s took 22 minutes, where the prototype's pace on a quiet machine would give ten. **These runs show that the instrument works, and are no baseline.**

| Nodes | Near writes, p50 / p99 | Beyond their path | CPU, bytes and packets a request | Canary | Slowdown; time lost |
|---|---|---|---|---|---|
| Release 0.4.0, over 3 s | 6.0 / 13.1 ms | 2.6 / 8.1 | 229 µs, 1,846, 1.33 | 219 µs | 222; 4.0% |
| The prototype on it, over 1 s, on a quiet machine | 6.6 / 14.6 | 3.3 / 9.5 | 229 µs, 1.28 packets | 210 µs | 88; 0.1% of the drivers' |
| 0.5.0 in the making, over 1 s, with no checkpoints | 6.7 / 35.9 | 3.2 / 31.4 | 238 µs, 2,202, 1.18 | 238 µs | 161; under 2% |

The release's run came before both fixes under [wrong guesses](#wrong-guesses), and the last row's before that of `sched_yield`. In it one owner's shard thread was 89% busy, and that owner's p99 was 121 ms. No full-size run has yet ended with both fixes.

The release's run checked 11.3 million requests to 1.1 million objects, and took 26 GiB.

## Calibration

**K stays 0.58,** the prototype's fit. It has not been confirmed on a quiet machine with this instrument.

- `--fit` first measured the undilated canary at 33 to 40 µs a request, where a quiet machine gave the prototype 183 to 190. A starved node makes large batches. That would have given a K near zero, so `--fit` now refuses unless the canary's p99 is under 12 ms.
- `--fit 185`, with the prototype's cost, gave 0.43 at a load average of 240. Near writes then took 5.3 / 12.3 ms on seed 1. A busy machine makes dilated work dearer, and so lowers the fit: this is no reason to change K.
- The canary's cost is a blunt measure. K fell by 26%, and its cost by 16%, since its driver fills spare time with rounds.
- One metro alone costs 134 µs a request at 0.58, so that K flatters a small topology by over a quarter.

## Wrong guesses

- That the time which threads *lost* was all the busy machine's doing. It was 4% at full size while mean lateness stayed at 20 µs, so the clock was made to slow for it too, up to three times its expected slowdown. It did not fall. By name, client threads had nearly all of it: when a socket woke one, it was given the time of an earlier ring of its `eventfd`, and so up to 0.15 ms for nothing. Comparing the event's token took their loss from 4.5% to 0.2%. The steering stays, for waits that are really long.
- That `sched_yield` needs no hook. Locks yield while they spin, and on a shared core that sends a thread to the back of the queue. In one metro at 200,000 requests/s on a busy machine, shard threads lost 50% of their working time, and 2% once a yield returned at once. The prototype had no such hook either, so **its figures for full shard threads may be too high,** as may its finding that K overcharges a full thread. The sum over all nodes had hidden this, so one thread that is held up now raises a doubt by itself.
- That uncharged phases can run at a fixed pace. While objects were made, threads stalled for up to 47 ms of emulated time, and nodes took `cart.add` for a slow handler.
- That a small run is cheap beside a large one. On the same cores it had to run 200 to 800 times slower, since it waits in the same queues.
- That a test of long work would show whether a woken thread starts from its waker's time. It passed with that code removed, since long work sleeps before it wakes anyone. The test now uses short work too. Four other planted bugs were caught at once.
