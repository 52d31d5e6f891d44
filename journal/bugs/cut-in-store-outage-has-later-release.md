# A restore to a time within a store's outage ran a later release

Found by a model tester of disks and the continuous backup.

**How it showed.** The store was away for 35 s, and a bad release was deployed near the end. An export as of 30 s before the deploy had the bad release, and both commands exited 0.

**Cause.** Each log file was named after the charter that its node had at the upload. A cut takes the highest charter of its files.

**Fix.** A leader's note in its shard's log now has its charter's number. It makes one at each change, and about every 4 s even while an upload hangs. An entry takes the number of the first note that is at least 1 s
after it, and a file ends where that number changes. Readers are unchanged, so 0.3.0 reads these files too.

- The number must not be too early either, or an export would have data that its release cannot read. The second covers a node that acts on a change before its note is in the log.
- A stopped shard makes no notes, so the entry that ends a silence of over 6 s takes the last number before it.
- The store never saw the charters that came and went during the outage. The leader makes one from the last that the store has and the ledger's changes since.

**Rejected.** Remembering the charters and their times in memory: a restart during the outage loses them. Taking the lowest charter of a cut's files: a node that is behind would make it too early.

**What stays.** Files that 0.3.0 wrote keep their names, and so do those from before `finish-upgrade`. A store that was added during the outage has no earlier charter to start from, and gets the present one.

**Cost.** One more row in each note, and one entry in each shard for each change of the configuration.

**Tests.** `a_time_within_an_outage_has_its_own_configuration_and_a_restart_hides_no_lag`, and those in `backlog.rs`.
