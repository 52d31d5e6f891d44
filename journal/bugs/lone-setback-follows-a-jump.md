# A node that alone accepted a jump back follows the next jump as it restarts

**Open.**

**Who found it.** The simulator: seed 1500000823, in the run of [narrower excuses](../narrower-excuses.md). It has not been shown on real processes.

**How it showed.** An operator's order to accept a jump back reached one node, which crashed before any peer had heard of it. The clocks jumped days ahead, and the node started again. All others had kept the time, and all leapt.

**Cause.** The node's log counts one setback more than its peers do, so their times prove nothing to it. It finds no keeper and goes by the wall clocks, as after a power cut. Its peers then take its time, since it knows of the later setback.

**Test.** `known_bug_a_node_that_alone_accepted_a_jump_back_follows_no_jump_at_its_restart`.

**No fix was tried.** One to try: a time after a setback is never later than one from before it, unless a jump forward was accepted too. So keepers that missed the setback could cap what the wall clocks say, which errs late.
