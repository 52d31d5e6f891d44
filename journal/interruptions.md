# An object that cannot take calls loses nothing by it

**The problem.** [Deadlines wait for work](closing.md), but migrations, put-backs and blocks each had their own way round that. Model testers lost
confirmed data in nine ways with no fault. Each feature also had its own list of the rows that it keeps, and two lists lacked the delay's row.

**The rules.**

| Question | Its one place |
|---|---|
| What does a delete, a put-back, a move, a migration or an import do to this row? | The table in `rows/kinds.rs`. The code for each reads its column, and a test fails for a row with no line |
| Where does mail wait? | In the object's queue, where deadlines look. Only a partly imported object has none yet |
| May a `DELETE` go ahead? | `obstacle_to_delete`: not past work that has had no chance to run |
| May the object expire? | `object/refused_writes.rs`: not if it turned a write away in time |

**Tails.** Four rows needed another field: the last write, an open ask, a promise and a put-back's progress. New variants would have waited for
`finish-upgrade`, and left these losses open until then. The encoding ignores bytes after a value, so each field follows the old value. An owner of 0.5.0
reads the row as it always did, and at worst drops the tail and has the old bug. No tail makes it do anything that it would not have done.

**What was weighed.**

- *One state, "shut", with a start and an end.* The owner does not know when a block ends, nor a failed migration once its instance is dropped. A write that is turned away is the only evidence that all the cases share.
- *A trait for each kind of row.* The answers are one word each, and a table can be read across.
- *Tasks and timers as two kinds.* They share a prefix, so the fate `Timers` says that only those of timers are meant.

Nothing here was timed. A plain call gains one test of an `Option` in its step, and one match on its result.

The bugs: [held mail](bugs/deadline-passes-held-mail.md), [deletes](bugs/delete-passes-untried-work.md), [expiry](bugs/refused-writes-let-object-expire.md),
[twin asks](bugs/twin-asks-share-rows.md), [steps](bugs/put-back-deadline-passes-its-steps.md) and [versions](bugs/restore-names-a-later-version.md).
