# A shard swapped its learner at every commit

Covers K20, `time-leads/stand-in-death-swaps-learner`, and seeds 830096977, 1270010757 and 1270035954 of d031bd6. Found by the simulator, and shown on real processes by the model tester of time leads.

**How it showed.** After a stand-in died, its shard's learner went to and fro between a sibling and a sixth site, thousands of times. In the seeds, no copy left that node for up to a minute afterwards.

**Cause.** A sibling that was the learner passed for the member that had made way, which `plan` counts as down. So it chose the sixth site, and then the sibling again. Each swap also lost the turn that its copy had booked.

**Fix.** It came with [the rule that keeps that member's place](K1-returned-member-drops-rows.md), at no further cost.

**Test.** `a_shard_keeps_one_learner_while_it_replaces_a_dead_stand_in` has 37 learners in 5 s without that rule. The script holds on real processes. A first version of the story passed either way, because its member returned with its disk and needed no copy.

**What is left.** A dropped copy still does not give its booking back. That costs one page's time, about 1 ms, and no loop is known that repeats it.
