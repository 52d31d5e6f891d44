# A gateway that heard too few clocks accepted expired tokens

Found by a model tester of [measured outages](../measured-outages.md), on real processes.

**How it showed.** Ten nodes came back from a power cut of two days, so the time was late and disputed. Three nodes of one metro then died. A fourth accepted a token that had expired 47 hours before, and wrote to the other metro with it, in 8 runs of 8.
In 7 it still did so after a restart. So did one that was down during `roost accept-time`, and then started alone.

**Cause.** Tokens went by the wall clocks only while three of one shard disputed the time. With fewer in reach there is no dispute, so the late time counted. Late times used to be rare, and a restart used to forget them.

**Fix.** Without three such clocks, tokens go by the node's own wall clock too, as far as most of the clocks that the process has ever heard bear it out. So one or two fast clocks still refuse no token as their fellows die.

| Option | Why not |
|---|---|
| Remember the last dispute | It would outlast the mending of the clocks, and a node that was down throughout has none. |
| Go by the node's own clock alone | Readings are dropped when a clock jumps forward, so one wrong clock would close every socket. |

**Cost.** A process that starts with a fast clock refuses good tokens until it has heard as many right clocks as fast ones.

**Tests.** `tokens_do_not_go_by_a_late_time_at_a_node_that_hears_too_few_clocks`, which failed before, and `nor_by_two_fast_clocks_if_the_other_members_have_gone`.
