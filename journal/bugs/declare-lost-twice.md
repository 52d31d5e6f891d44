# Two `declare-lost` at once fenced three members

Covers `member-leads/declare-lost-twice`. Found by the model tester of membership leads.

**How it showed.** Three machines hung. One command named two and another the third, a second later. Both said that the shards recover, and none did.

**Cause.** Each checked, waited 3 s for the hung nodes, and then fenced. Nothing held the check.

**Fix.** A command leaves a plan with the nodes that it counts on, and one node decides it. [The check](../fences.md) has the options, a draft that was wrong, and the cost.

**Wrong guess.** The report's case is refused by the new count alone, since only two members answer. The race remains among nodes that do answer, so the tests use those.

**Tests.** `commands_that_overlap_never_fence_three_members_between_them`, `a_fence_that_was_held_up_fails_once_another_has_overtaken_it`, and
`a_fence_that_may_have_been_made_out_of_earshot_counts_even_after_a_power_cut`.
