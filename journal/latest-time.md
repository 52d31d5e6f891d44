# The latest time wins

Model testers broke [the kept time](kept-time.md) and then [its amendment](one-time.md). Both went by what *most* peers' times said, and each
hole was a paused majority of whoever happened to be heard. Each patch was another exception to that vote. The vote is gone.

> A time that was kept or logged has surely come, since a pause only makes it late. So a node goes by the latest that it hears of.
> Three wall clocks of a shard include a right one, so they may cap that, and steer it. They measure an outage only if fewer than two members
> kept the time, and only once every member has been heard.

**Why it is never early.** With at most two wrong wall clocks, a time only ever advances by a monotonic clock, or to another such time, or to what a right wall
clock has reached. **Why it does not go back.** A step back needs three wall clocks behind it, so a right one. **Why a leader is not late.** It
hears two other members. If none restarted and two were paused, one of the three ran on. If any restarted and one was paused, two keepers include one that
ran on, and a lone keeper counts only if three wall clocks, so a right one, are no later. With no keeper, the third of five wall clocks is right.

Two things break "has surely come", and each has its answer. Monotonic clocks drift, hence the cap. And an operator may accept a jump back, so those are
counted, in reports and in logs, and a time with a lower count proves nothing.

Three exceptions remain, all for more than two wrong clocks. Wall clocks cap nothing if they are over 10 s behind most times. A log notes how fast its
node's clock was, so that a restart does not settle a dispute. And a lone keeper outweighs wall clocks that are over a day ahead.

## Options

| Option | Why not |
|---|---|
| A plain maximum, with no cap | A node that was cut off with a fast monotonic clock would make every hold short as it returned. |
| No count of jumps back, only the cap | A member that missed the jump, and whose own clock was not mended, takes two others forward again. |
| Wait for missing members in proportion to what the clocks would add | We built this first, to keep a shard with a dead member available after a power cut. Then we saw that such a shard waits for that member anyway. Waiting for all is simpler and safer. |
| Always believe a lone keeper | One saved machine would leave five right clocks late until an operator acts. |
| Let objects run behind the cluster's time, so that a catch-up costs holds nothing | Not built. Nothing says which writes came after the pause, so every older hold would stay late, and the lag would have to travel in moves and backups. |

## The model

`cluster_clock/model.rs` runs five of the real clocks through seeded bursts of pauses, restarts, cuts and wrong wall clocks, and checks the three claims,
and that no jump of any number of clocks moves the time while two members stay up. It has no delays and no drift, which the simulator adds.
The old rule fails each of the three claims within 120 seeds, but not the last check, which seldom draws its case: stories cover that. The new rule passed 3,000 seeds of each.

| Seed | What it found in our drafts | Fix |
|---|---|---|
| 401 | A node caught up after a pause, and the readings that it had from before took it back again. | It forgets its readings at any sign of a pause. |
| 8059 | Two clocks that were corrected by their logs fell below a third log. They counted as the two wrong ones, so a fast clock was believed. | A correction that the logs refute is dropped. |
| 7664 | A paused node noted that its right clock was fast, which made a third wrong clock after its restart. | It notes that only while its time is confirmed. |
| 203 | Three slow clocks capped the first keeper that a node heard, and it settled there. Our first guess was that stale logs had outvoted two keepers, which they could. | A lone keeper that was capped decides nothing, and most keepers lift the cap. |
| 145, of the simulator | Five members overruled a lone keeper at once, while one of them was about to hear two. | That waits 2 s. |

## What cannot be fixed

Each is two runs that no node can tell apart, and has a `known_bug_` test. Two are in [kept-time.md](kept-time.md#what-cannot-be-fixed), and are narrower now. Three fast
clocks must have jumped while their nodes were down, with at most one member up. A slow clock makes a start late only if members are declared lost.

| Run A | Run B | We choose |
|---|---|---|
| Every keeper in reach was paused, and the later wall clocks are right | They ran on, and those clocks jumped | To be late in A, since B would delete data. Not serving would let one fast clock stop a shard with two members down. |
| A leader was paused, and a write arrives before any peer's message | It was not paused | To run the write. Only a round trip *before* each write could tell. It commits in A only if no other leader was elected. |

## What it cost

- A node that starts pings its fellow members until it has the time, and a leader serves only once a second keeper or three clocks confirm it.
- While too few right clocks are heard, the time drifts with the fastest monotonic clock, not the middle one.
- The timers of an object that is ahead are late, by its lead at most, after its leader was down for over 10 s.
- A note in the log is two bytes longer or more. None of this was timed.
