# A member beside a flattened map was read as an entry

Found by a model tester of apps, in two runs of two on real processes.

**How it showed.** A build added `price` beside a map of free seats, and was rolled back. The old build answered that 4,503 of 3 seats were free, even after `roost retire`. And an entry that had a new member's name was read as that member.

**Cause.** The rule for a lacking member counts on serde to ignore it, but the map takes it.

**Fix.** A build's [restrictions](skip-serializing-erases-member.md) list the members beside each flattened map. To add or remove one needs a higher schema, which cannot be rolled back.

**An option that lost,** by reasoning. To strip a lacking or retired member from each row as it is read. An entry may rightly have that name, and would then be lost.

**What stays.** The refusal begins at `finish-upgrade`. With a higher schema, a dropped member becomes an entry, which the migration must remove.

**Cost.** Such a member is no longer free to add.

**Test.** `the_members_beside_a_map_change_only_with_a_higher_schema`.
