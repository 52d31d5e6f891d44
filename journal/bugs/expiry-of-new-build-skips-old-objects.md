# A deploy that added or shortened `expire_after` left existing objects alone

Report: `tenant/expiry-of-new-build-skips-old-objects`. Found by the model tester of tenants' code.

- **How it showed.** Objects that were written under a build with no expiry, or with a day, were still read 40 s after a deploy that gave them 3 s.
- **Cause.** Only `save` set an object's alarm, and expiry was looked at only once that had rung.
- **Fix.** Each node keeps its build's spans in the ledger, and tells its core once all nodes have the same. A leader then notes them in its shard, checks expiry whenever an object is used, and walks
  the shard's objects in the background to bring their alarms forward (`object/lifespans.rs`). A leader whose build has other spans marks the note first, so what it leaves unarmed is found by the next walk.
- **Never early.** While the note is marked, an object from before the mark keeps the longer of the two spans. Without that, a move or a refused call would let one trial node delete old objects,
  and a rollback could not bring them back. Later writes get the new span at once, as they did before: otherwise one dead node would keep new one-time codes valid.
  This guard had holes, and [a stricter rule](../spans-that-cannot-be-early.md) replaced it.
- **Tests.** `lifetimes::expiry` in `roost-sim`: `a_new_expiry_applies_to_objects_that_exist`, `a_new_expiry_frees_objects_that_nobody_calls` and
  `a_shorter_expiry_that_some_nodes_lack_applies_only_to_later_writes`. The simulator has no ledger, so `expiry` in `roost-node`'s tests has real nodes agree.
- **Dropped.** A configuration change for each node: every node keeps every change, and they would overtake operators' commands. The links' greeting: not every pair of nodes has a link.
  A walk by every new leader: a failover must cost nothing for each object.
- **Limits.** It waits for `finish-upgrade`, since d031bd6 marks no note. A class with no expiry keeps no time of the last write, so a first span counts from the object's clock, which may be later.
- **Cost.** A read of the ledger at each start, and one every few seconds from each node while a deploy that changes a span is under way. One walk of each shard after such a deploy, and after the upgrade.
  A failover begins an unfinished walk again. Not measured.
