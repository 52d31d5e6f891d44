# An erased object came back when the backup returned to an earlier store

Found by a model tester of the operator's tools.

**How it showed.** An id was erased while the backup went to a spare bucket. Back on the first, `get --at` printed its data.

**Cause.** An erasure is a file in the stores of its own time, and was copied only among one plan's stores.

**Fix.** `start` copies the erasures of each store that was used since. `erase` names the earlier stores that it did not write to.

**What stays.** A spare that cannot be read needed [another fix](only-the-store-knew-of-erasures.md).

**Test.** `an_id_stays_erased_when_the_backup_returns_to_an_earlier_store`.
