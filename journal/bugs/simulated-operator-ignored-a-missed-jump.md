# The simulator's operator left nodes waiting beside a clock that had missed a jump back

Found by random seed 24, after changes that had nothing to do with time gave it another story.

**How it showed.** "No progress in 15 s: shard 0 has no lease". Four nodes of five had rebooted, and each asked for `roost accept-time`.

**Cause.** Their logs knew of four accepted jumps back. The fifth node had kept running, but had been down for the last of those, and its time was five hours ahead. A node rightly takes no time from such a clock, which may be the very one that the operator rejected.
But the simulated operator follows the runbook only if no clock has kept running, or in two listed cases, and this was not among them. So the test was wrong, and the nodes were not.

**Fix.** The operator also gives the order if every running clock knows of fewer jumps back than every waiting node. Nodes that fail to take any other clock's time still fail the story.

**Left.** The fifth node served three shards on its own time meanwhile, since it drops that only for a later one that is kept. Whether that can do harm is not traced. The case has no story of its own yet, so the next change to the core may lose it.
