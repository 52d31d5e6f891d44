# A retired node with no time led a shard for good

**Who found it.** Seed 4010075, one of two failures among 400 fresh seeds at dc15e7ef. It was not shown on real processes.

**Cause.** A retired node had left all its shards but those of a node that had yet to be enlisted. Those do not count for the time, so it gave its time up. It then won an election in one of them, which had lost two members.
A leader with no time does not serve, and only one that served handed over, but in a wide shard. The shard held nothing yet.

**Fix.** A leaving node that has given up the time makes way, as a wide shard's leader with a wrong time does.

**Test.** `a_retired_node_with_no_time_passes_on_the_shard_of_one_that_is_joining`.

## The other failure was the simulator's

In seed 4010066 every machine reboots, and only two of the five founders have right clocks, so they rightly refuse the order. The simulator's operator mends no clock, since `has_three_right_clocks` finds three in the shard of a node that is still joining. The nodes do not count that shard.
They must not: until a node is enlisted, its shards would pass one founder's time to another. So the operator now counts the same shards, and the seed passes with one mending of clocks. So do the rushes 6000287 and 6000368, which failed alike. Its limit of 15 s is unchanged.

`the_clock_of_a_node_that_is_joining_does_not_bear_out_an_order` asserts the refusal, and then service once the clocks are mended.
