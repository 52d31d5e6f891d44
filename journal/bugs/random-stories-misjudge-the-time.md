# Random stories excused too much of a wrong time, and too little of a wait

We took these for faults of the simulator. But the first and the last fix loosened a check after it had failed, and [both were undone](../loosened-checks.md#checks-of-the-time).

## A right wait failed a story

**Who found it.** Seed 91003443, the one failure among 10,000 fresh seeds at 7bea1330.

**Cause.** After a storm of clocks, its nodes [waited for the time](../waiting-for-the-time.md). `leave_some_out` expected service with no operator's step for that.

**Fix.** If it gets no service and a node is in doubt, it follows the runbook, as other stories do. That step fails if too few clocks were wrong to explain the doubt.

**Test.** `a_recovery_beside_two_wrong_clocks_serves_once_they_are_mended`, which sets the clocks itself, since any change to the core gives a seed another story.

## One metro's jump excused every node

**Who found it.** It was a known issue with no test.

**Cause.** The range of excused errors was one for the whole cluster. So a jump that spread to a healthy metro passed.

**Fix.** A node has that range only if it has since found the time anew, has had an operator's order, or shares an ordinary shard with such a node whose time is out. Any other may only have been steered.
Starts and shared shards are the two ways by which a jump is known to spread.

**Test.** `a_jump_that_one_metro_accepted_excuses_none_in_another`. The check now also catches the planted bug by which wide shards carry a jump, which it used to pass.

**Cost.** None to the nodes.

## A keeper that is cut off

After other changes to the core, seed 19 of the stories of waivers had a leader that was 296 ms late. Four members had rebooted, two of their clocks were 5.5 s slow, and the fifth was cut off from every node.
That is the listed late start with fewer than three right clocks in reach. The checker had counted the fifth as a keeper that could be heard. For that one allowance, it now counts no keeper whose every link is cut. The bug itself stayed open, until [such nodes waited for an order](../an-operators-word.md).
