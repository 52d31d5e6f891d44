# Before `finish-upgrade`, a refusal, a message or a move on one trial node deleted an old object

Found by a model tester of the SDK's fixes, on real processes of 9046093.

- **How it showed.** Five nodes of d031bd6 wrote four carts with no expiry, and were upgraded but not finished. When the carts were 12 s old, their node alone got a build with `expire_after` of 10 s.
  One cart refused a keyed call, one got a message that only reads, and one was moved. After the rollback those three were empty, and only the untouched one was kept. Shown 2 of 2.
  With `finish-upgrade` first, none was lost. The same trial on d031bd6 lost only the moved cart, so 0423d2b caused two of the three.
- **Cause.** The nodes agree on spans only after `finish-upgrade`, so no shard had a note, and the build's span applied. Any save armed the alarm at the last write plus the new span.
  On d031bd6 a refusal or a message had renewed the object first.
- **Fix.** With no agreed span an object stays, unless a write recorded one: see [the rule](../spans-that-cannot-be-early.md), with what was considered and dropped.
- **Cost.** What d031bd6 last wrote expires only after its next write or `finish-upgrade`.
- **Tests.** In `lifetimes::trials` of `roost-sim`: `a_trial_before_finish_upgrade_keeps_old_objects`, and for the other side `a_write_before_finish_upgrade_expires_wherever_it_goes`.

`known_bug_an_old_object_expires_before_finish_upgrade_once_every_node_has_the_span` shows that cost. A build with no expiry stands in for d031bd6, since neither records a span.

**Since 0.3.0** [wire version 4 is gone](../dropping-wire-4.md), and with it this state and the tests that needed it.
