# After a restart within a store's outage, a restore ran the wrong release

Found by a model tester of the fixes to imports and the backup. The earlier release was a new bug of [the fix that added notes](cut-in-store-outage-has-later-release.md), and was never released.

**How it showed.** All nodes restarted while the store was away. A release was deployed, and wrote a new member. A restore to a time after that had the data with the release before it, whose next write erased the member.
With one restarted node and steady writes, the restore instead had a release from 15 s after its time.

**Cause.** A node began to work for its shards only once it had opened the store, so it made no notes of its charter. A busy shard's entries took the first note after the outage.
An idle shard's silences looked like stops, and its entries took the last note before the restart.

**Fix.** A shard's work begins at once, and its first shipment opens the store. So no failure to open it, such as unreadable keys, holds up the notes.
And the entries before a stop take a note only if it is from the 6 s before that stop. Otherwise they keep a later charter, which can read their data.

**Cost.** While a store cannot be opened, each led shard tries about once a second, one at a time. The node used to try every 2 s.

**Tests.** `nodes_that_start_within_an_outage_give_each_time_its_own_configuration` and `a_write_between_two_stops_takes_no_charter_from_before_the_first`. The first fix's test restarted its nodes only after the last change.
