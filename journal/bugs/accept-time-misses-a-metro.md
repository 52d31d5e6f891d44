# `roost accept-time` succeeded without a metro

Report: `fix-clocks/accept-time-misses-a-metro`.

**Who found it.** A model tester of the change that made the cluster [keep its time](../kept-time.md).

**How it showed.** A jump of an hour was accepted while one metro of three was silent. It stayed an hour behind, and a ten-minute hold made there lapsed
as its hall moved.

**Cause.** The command wanted most of all nodes, but the time travels only between members of a shard.

**Fix.** It refuses if more than two nodes are silent, and names them. Besides, no object now leaves a metro that is late.

**Tests.** `no_jump_is_accepted_while_most_members_of_a_shard_may_be_silent` on real processes, and the story `a_hall_stays_in_a_metro_whose_time_is_late_until_that_is_mended`.

**Cost, and what is left.** Three silent nodes block the command even if they share no shard, until they return or are declared lost. See [the decision](../one-time.md).
