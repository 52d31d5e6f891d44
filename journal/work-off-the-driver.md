# Shards' work leaves the driver

## The problem

The driver stepped the runners itself whenever a round had six calls or fewer, [to save a wake-up](shard-threads.md#who-steps-a-runner). At full size that was nearly always: shard threads were idle on the median node, and steps were a fifth of all drivers' time.
Every packet and every answer waited behind them. The driver also applied followed entries on those nodes, 16 KiB at a time.

All figures here are dilated: 240 sites, seed 1, one run of 1 s each, beside compilers. Runs of one build differ by about a tenth in processor time.

## The roofline

A near write that takes the three-hop commit needs one step on its path, from the call to the sealed entry. To hand that step over costs two wake-ups: 11 µs for each waker, and 25 to 40 µs until the thread runs. That is under 0.1 ms of the 2.5 that the target leaves.

In processor time, a step's own work is the floor. Steps took 29 µs for each request, or 47 for each turn. Half of that was turns. The rest was acknowledgements, sealing and the gates, in no function over 1% but for applying entries. A wake-up and a sleep add about 20 µs to a step that needs them.

## The options

| Option | |
|---|---|
| Keep a thread for each runner, and always wake it | Not built here; a prototype gave 14.4 ms where it had been 13.9. The driver pays for up to four wake-ups a round, and two busy shards may share a runner for as long as they are led |
| One runner for a quiet node, and shards that move between runners by load | Not built. A move would have to carry a leader's open turns and its mail, in the core |
| **More runners than threads, and any thread steps any runner** | Built. A shard has a runner to itself, so spreading by load is only scheduling, and the core does not change |
| Threads that spin before they sleep | Not built. The dilated run would not charge what it costs |
| Threads that keep their own timers | Not built. A runner nearly always has one, so each sleep would set a kernel timer. The driver has one already |

`exec/shard/rota.rs` decides. A job joins a thread that is awake if that is expected to be free within 80 µs. Otherwise one more thread is woken, and that one wakes the next, so the driver pays for one wake-up at most.
Followed entries are one more job, once a shard has 2 KiB of them. They no longer run after each step.

One mutex still guards all mailboxes. It is held for well under a microsecond and does not show in the profile. The slice stayed at 250 µs, since only a runner that is behind reaches it.

## What it gained

Both columns have the thread for far links. The second also has [hot objects apart](hot-objects-apart.md), and cheaper headers. The rows of times at gateways are of all nodes, so they show this change and not that one.

| | Before | After |
|---|---|---|
| A gateway sends a write, p50 / p99 in ms | 0.25 / 0.63 | 0.12 / 0.44 |
| A packet waits for the driver | 0.16 / 0.98 | 0.07 / 0.76 |
| The median driver is busy | 95% | 78% |
| Near writes | 6.0 / 14.5 | 5.5 / 11.6 |
| µs a request: the driver; shard threads | 112; 9 | 95; 49 |
| Wake-ups of shard threads a request | 0.06 | 0.60 |

**By itself it does not help the p99.** A build with only this change gave 111 ms, on another machine. Its seat maps alone fell behind, as when two hot objects fill one shard. And it costs about 20 µs a request: the driver fills half of what it is spared with more rounds, and smaller rounds make more steps.

## A busy shard keeps its thread

At first a job went to whichever thread was free. One hot shard was then seen on three threads, at 14, 37 and 45%, on a processor where a miss between cores is dear.
Now a job that takes a quarter of a thread keeps to that thread, and others keep off it while they have a choice. In a model of three heavy jobs and two light ones on four threads, under 1% of the heavy steps change threads.
The dilated run cannot show this gain, and it has not been timed by itself on real cores.

## Wrong guesses

- That the wake-ups were the cost. The kernel's part in them is under a tenth of a shard thread. The rest is steps from cold caches. Nor is it mostly acknowledgements: waking a runner only for one that completes a quorum saved about 5%.
- That a thread's load still says whether a shard is full. With a pool, a full shard showed as four threads at 36%. Read `roost_shard_thread_seconds_total`, which is now the busiest shard's.
- That a woken thread may leave a job to another. The first rule for busy shards did, and the same thread was then woken for ever. The model found that.

## What stands in the way

A step's fixed part: about 20 µs, spread evenly over the gates, the fan-out and the summary. On the hottest nodes 60% of a step is turns, and 9% applies committed entries, in front of the replies that they free.
