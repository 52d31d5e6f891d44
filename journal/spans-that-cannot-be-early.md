# Only agreement or a write shortens an object's life

A late expiry keeps data too long. An early one loses it, and no rollback brings it back. The first guard against one trial node listed the cases in which an object was spared, and gave the
build's span to all others. A model tester found four holes in it, and a fifth by reading. The rule is now the other way round (`object/lifespans.rs`):

- If the shard's note says that every node has the build's span, that applies, unless [a write since the agreement](bugs/lengthening-deploy-expires-new-writes.md) recorded a longer one.
- Otherwise a write records its build's span beside the version that it made (`rows/last_write.rs`). The record travels with the object, and any other write makes it void.
- An object with no record, or one from before the change began, has the longest span that was agreed or that a leader of the shard has had since. With no note, it stays.
- The leader's own span may lengthen any of these, and never shortens one.

## Options
- **The agreed span alone.** Simplest, but nothing is agreed before `finish-upgrade`, so no object at all would expire until then, and one dead node would keep new one-time codes valid.
- **A time alone** (the first guard). A time says neither who wrote, nor whether it was a write.
- **The record alone.** After 7 days were raised to 30 on every node, one node that is rolled back would delete every object that was written under 7. So a record counts only from the note's time.
- **A record with every write.** A row more for each write, for nothing once the nodes agree.
- **Reading d031bd6's span from the object's alarm.** An alarm may be left from a cancelled timer or a key, so it proves no span. An object that was written twice under a short span looks
  the same as one with no span whose timer was cancelled.
- **Agreeing before `finish-upgrade`.** d031bd6 keeps no entry in the ledger, so a node that is rolled back to it would go on vouching for the span.

## Costs and limits (none measured)
- An object that d031bd6 last wrote, or that is imported from a file with no record, does not expire on this build until it is written again or `finish-upgrade` has been run.
  Its [alarm stays set](bugs/upgrade-disarms-expiry.md) for a rollback to d031bd6.
- Before `finish-upgrade` and during a deploy that changes a span, each write of an expiring class writes one small row more.
- While a longer span is on some nodes only, or was while one is down, old objects of the shards that it led keep the longer span until the nodes agree.
- A span that every node had stays agreed for the nodes that still run it, so they expire older writes by it until a deploy that lengthens it reaches them.
- Before `finish-upgrade` a rollback to a shorter span applies it to the objects that were written under it.
- Snapshots judged an object overdue by the build's span, and would have refused one that is kept. They now wait for its alarm too.
