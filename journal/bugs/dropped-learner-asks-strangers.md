# A learner that was dropped before its copy began waits for one

**Open, and traced only in part.** Nothing is lost, and the shard serves with five copies. The node is not confirmed, so its `/healthz` fails.

**Who found it.** Seed 190941904625573 at `e66c9609`.

**How it shows.** In a storm of clock jumps, three shards of a node that is being removed take a learner, and then choose another. 15 s after the last fault, the first still "waits for a leader to send a copy".

**Cause.** It has no log, so it knows no members. Each second it asks five nodes that hold nothing of those shards: the leaving node's sibling and that one's fellows. It never asks the leader that it followed.
We did not trace why the shards had yet to move to those five, which should end the wait.

**Likely fix.** Ask the last leader too. Not built, and there is no story for it yet.
