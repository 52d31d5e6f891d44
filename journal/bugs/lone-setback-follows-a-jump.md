# A node that alone accepted a jump back followed the next jump as it restarted

**Who found it.** The simulator: seed 1500000823, in the run of [narrower excuses](../narrower-excuses.md). It has not been shown on real processes.

**How it showed.** An operator's order to accept a jump back reached one node, which crashed before any peer had heard of it. The clocks jumped days ahead, and the node started again. All others had kept the time, and all leapt.

**Cause.** The node's log counts one setback more than its peers do, so their times prove nothing to it. It finds no keeper and goes by the wall clocks, as after a power cut. Its peers then take its time, since it knows of the later setback.

**Fix.** Wall clocks [measure an outage](../measured-outages.md) only if no node in reach keeps any time. Keepers that missed the setback count like those of another region: the node takes their time, or the wall clocks' if that is earlier.
A peer's higher count of setbacks now only ever takes a node's time back.

**Test.** `a_node_that_alone_accepted_a_jump_back_follows_no_jump_at_its_restart`, which was the known bug's.
