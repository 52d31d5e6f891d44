**Open.** The admin call that drains a node checks nothing.

Covers K40, which a model found by reading the journal.

**How it shows.** With two of five nodes down, `roost drain` refuses a third, but `PUT /v1/admin/drain` reports it as drained. Stopping it then stops every shard.

**Cause.** The check is in the command, which surveys every node.

**A fix.** A node could withhold `drained` while a shard needs it. `roost remove` uses the same call.

**Test.** `known_bug_no_node_says_that_it_is_drained_while_its_shards_need_it`.

**Also in K40, with no test.** A node that is rolled back while `roost finish-upgrade` runs is shut out only once its peers hear of the raise. That was read and never seen, and needs a race between two releases.
