# Writers that are slowed for a copy have an idle node hand over its shards

**Fixed.** Nothing was lost, but a shard stayed short of members for longer.

**Who found it.** A random story, once those drew costs for the processor. Without them no node measures its load, and none hands a shard over for it.

**How it shows.** Two members were emptied while a log took about as much as could be copied. Leaders then changed every few seconds, the log's shard 37 times, and one copy had not ended after 600 s.
With load no longer measured from 25 s on, the same story was whole at 64 s. Why the changes of leader slow the copies so much was not traced: they were resumed, and not begun again.

**Cause.** A shard whose writers wait for room in its log says that it is behind, which is right for the gateways' windows. The balance took that for a full node, though the nodes' threads were about 5% busy.

**Fix.** A shard that is behind counts only while its node's busiest thread runs for 40% of the time. A driver that gets less of a core than that is no longer relieved this way.

**Test.** `an_idle_node_keeps_its_shards_while_writers_are_slowed_for_a_copy`.
