# A learner that was dropped before its copy began waited for one

**Fixed.** Nothing was lost, and the shard served with five copies. The node was not confirmed, so its `/healthz` failed.

**Who found it.** Seed 190941904625573 at `e66c9609`.

**How it showed.** In a storm of clock jumps, three shards of a node that was being removed took a learner, and then chose another. 15 s after the last fault, the first still "waits for a leader to send a copy".

**Cause.** It had no log, so it knew no members. It asked only the five that the map would choose, and the shard was on their siblings. We did not trace why the shard had yet to move to those five.

**Fix.** A member with no log asks every node of those five sites. We had meant to ask its last leader, but a restart forgets that.

**Test.** `a_learner_that_is_dropped_before_its_copy_begins_hears_of_that_from_a_sibling`, in `roost-raft`.
