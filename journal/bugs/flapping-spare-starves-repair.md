# A node that kept crashing kept a dead member from being replaced, and a new node from joining

Covers `replication/flapping-spare-starves-repair`, found by the model tester of replication, and `flapping-founder-starves-joiner`, found by a model tester of [void shards](../void-shards.md).

**How it showed.** A spare ran for 5 s in every 8, and a copy took 10 s. After 75 s the shard still had four copies. With that spare simply down, it had five after 22 s.
Another node was up for 0.3 s and down for 0.2 s. A new node named it as a founder three times, and had not joined after 90 s.

**Cause.** Repair chose the nearest node that had answered for 2 s, with no regard for the learner that it had, and a dropped learner deletes its part of a copy. A founder needed one answered ping.

**Fix.** Three rules hold while a voter has failed. The shard keeps a learner that answers. It takes a node with three recent outages only if there is no other. And it keeps a silent learner for 10 s if there is no other.
A joining node passes over founders with three recent outages too, unless it finds no others for 10 s more.

**What failed.** Making a founder pass a spare's probation changed nothing, since gaps of under 2 s do not end one. Keeping the learner alone does not do either: one that restarts quickly always answers, and never ends its copy. So outages are counted by incarnation as well as by silence.

The story of the only spare first wrote 50 times a second, and its copy of 4 KB/s was resumed after each crash but did not end in 160 s. It ends without the writes. We take it that new rows came as fast as they were copied, and did not trace that.

| Set aside by reasoning | Why |
|---|---|
| A probation that doubles with each outage | The only spare would never be taken, and a node would be kept from its own shards after a few restarts. |
| Keep a learner for 10 s of silence, whatever else there is | A spare that died would cost each repair 8 s more. |

**Tests.** `a_dead_member_is_replaced_though_the_nearest_spare_keeps_crashing`, `a_learner_that_keeps_restarting_makes_way_for_another_spare`, `the_only_spare_goes_on_with_its_copy_after_each_crash` and `a_joining_node_passes_over_a_founder_that_keeps_crashing`.

**Cost.** A shard may copy itself twice: to the learner that it has, and then to a nearer node that came meanwhile. Once it has five copies it still tries to move to a nearer node that keeps crashing, which wastes copies and loses none. Not measured.
