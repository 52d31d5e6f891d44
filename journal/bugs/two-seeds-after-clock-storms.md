# Six seeds that failed in or after storms of clock steps

Found by the simulator: two of 3,000 at b31e782e, and four of 30,000 at 7224fecd. None was shown on real processes. We traced them by printing every step of every node's time, with the readings behind it.
Each has a story in `stories/clock_storms.rs`, which was seen to fail at 7224fecd.

| Seed | How it showed | Cause | Fix |
|---|---|---|---|
| 5000582 | A leader's time is 3.5 days ahead | One node accepts a jump of 2.4 days. A peer follows, logs it and crashes, and the others step back. All clocks then jump 3.5 days, so nothing refutes that log. A leader takes it for proof that it was paused, and finds the time anew by the wall clocks, while it leads | A running node never finds the time anew. Every step back of over 10 s counts as a setback, which voids the log |
| 2330515060, 2330529281 | A leader's time is 126 ms late | Its wall clock is 126 or 125 ms slow. Readings and round trips are cut to whole milliseconds, so right peers seem 124 ms from it, and vouch for it | Peers vouch for 3 ms less, either way |
| 2330526396 | A leader's time is 25 hours late | An operator accepts a jump back of 25 hours, and then its end. All nodes lose power in that very instant, so the logs have only the first order. The check excused the 25 hours, but not the 0.3 s of the outage on top | A restart of the processes now keeps the order. A power cut before the sync still loses it, and the dispute returns. The check was wrong to forbid that, and now allows an outage that went uncounted |
| 5000746, 2330528479 | A write with no key gets 503 after all faults have healed | Its gateway shares no shard with the owner, and so has not heard that stamps are in a new era. Its first try is lost, in 2330528479 because it is addressed to a process that has since restarted. A write in doubt must keep its stamp, which the shard refuses | A node that learns of an era pings 16 nodes of all regions, which pass it on |

**Wrong guesses.** That 5000582 was [the lone setback](lone-setback-follows-a-jump.md). And that a ping would carry the era as it was: a first ping echoes nothing, so its whole report was dropped.

**What is left.** A write whose try is lost in the very moment of a new era still gets 503, which is true and safe. So does one from a gateway that no ping reached.
