# An erased object came back when the backup returned to its stores in other roles

Found by a model tester of the fixes to imports and the backup.

**How it showed.** A backup left two stores for a spare, where an id was erased. It returned with the former `--also` store as its main one, and `get --at` printed the erased data.

**Cause.** [Erasures were carried back](erased-object-returns-with-earlier-store.md) only to a main store that had been a main store before.

**Fix.** Every store of the new plan counts, in any earlier role. Erasures come from all plans since the one of them that has been out of use longest.

**Test.** `an_id_stays_erased_when_the_backup_returns_to_its_stores_in_other_roles`.
