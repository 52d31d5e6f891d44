# Cold objects' turns leave a full driver

**Problem.** At 25,000 requests/s a node (`site-peak-thrice`), near writes had a p99 of seconds. [Earlier](threads.md#why-triple-got-worse) we blamed placement, without a measurement.

Figures are single runs of 8 s on a 32-core EPYC machine that also held the generator and all five nodes. Its host was contended in many runs.
Dots part runs, and times are near writes' in ms. Builds had 16 codegen units, and each part was turned off by a switch that was not committed.
Profiles are from a busier machine at a lower rate, so their shares are rough.

## What the collapse was

It was no collapse of throughput. Each second's counters showed the whole rate served, rounds of about 2 ms or less, and no call refused at a gateway.
The first second had a p99 of 25 to 47 in four runs of five. Then:

1. **Turns grew dear.** Scans of the store were 12% of a driver's profile, and gets 4%. Filters served only gets, so a scan of one cart sought in every run.
   We infer that this sets in with the first checkpoints.
2. **Hot objects took the whole shortfall.** Objects take turns with each other, so a cart is always served and a hot queue gets what is left.
   In one run carts had a p99 of 0.3 s, and queues, chats and seat maps 1.6 to 1.8.
3. **Their owners shed,** up to 18,000 calls a second, as they should. A client waits a second before it tries again, so once 1% are shed the p99 is over a second.

So the seconds were refusals and clients' waits, and the thing to fix was the shortfall.

Wrong guesses: that workers started too late (with two from the start the p99 was 1,512 · 1,675), and that the watchdog had set a hot method aside (no turn was slow in six later runs).

## What was built

| | |
|---|---|
| **A helper** runs cold objects' turns while the driver is full (`4257c2b`) | The core only marks a turn as cold, and it already took results late, as the simulator's slow turns show. A cold view holds no tree, so no write has to copy one. An object with a queue stays on the driver, or it would get one turn for each round |
| **A filter of spaces** for each table (`97a218e`) | A scan of one object skips tables that lack it. It is not stored, so the disk's format is as it was |
| **Answers go to a worker at once** (`03b0c56`) | We had believed that tokio wakes only a parked thread. By its source it writes to an `eventfd` for each task that is woken from outside: 6% of the driver's profile |

| 25,000 requests/s a node | p50 | p99 | Requests/s for each core |
|---|---|---|---|
| Before | 25 · 15 · 14 · 22 | 4,215 · 1,875 · 1,783 · 4,000 | 8,700 to 9,100 |
| **All three** | 15 · 12 · 11 · 12 | 151 · 53 · 81 · 141 | 9,000 to 9,300 |
| The same for 12 s, in another sitting | 24 · 19 · 14 | 1,319 · 212 · 61 | 9,200 to 9,700 |
| No helper | 16 | 1,415 | 10,075 |
| No filter | 14 | 94 | 9,220 |
| Answers one by one | 12 | 38 | 8,591 |

The helper is what ends the seconds, for about a tenth more CPU. One run each shows no gain in latency from the other two. Without batched answers the nodes used more workers and 5% more CPU.
The run of 1,319 had the most contended host.

| | p99 before | After | For each core, before | After |
|---|---|---|---|---|
| A site's peak | 9.9 · 10.4 | 9.5 · 9.3 | 6,341 · 7,825 | 8,103 · 8,197 |
| Twice that | 14.2 · 15.0 | 13.2 · 11.8 | 6,379 · 6,063 | 5,915 · 5,871 |
| One object at 50,000 writes/s, for 5 s | 121, and 9 in its last three seconds | 9.2 | 6,922 | 7,443 |

## What was not

| | |
|---|---|
| Another worker at 60% busy, not 85% | A p99 of 196 · 54 · 47 against 1,319 · 212 · 61, for 5% more CPU. The host grew quieter from run to run, which could explain it. Not kept |
| Applying entries lazily, or on another thread | 11% of the driver. Followers answer snapshot reads from those rows, so little could wait. On paper only |
| Snapshot reads on the helper | While one is out, others of its object go to the owner. On paper only |

**Both targets are still missed.** Three times the peak has a p50 over 10 ms, and the seconds in which owners still shed mostly come with or just after a burst of moves.
One object took 33,000 to 61,000 writes/s when 100,000 were offered, before this work. Its turns cannot run side by side, and its profile is flat, so nothing here changes that much.

A driver that waits for a core is never 85% busy by its own time. So on an oversubscribed machine it may start no thread, and is overloaded sooner.
