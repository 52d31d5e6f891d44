# A follower missed that its list was replaced

A model tester showed it on real processes.

**How it shows.** After a delete or a restore, a list that had an equal entry at a follower's position went on as if it were the old one. That is likely in a list of reactions or of "joined" notes.

**Cause.** An entry's mark was a hash of its value, and a follower compares only the last one that it has passed.

| Option | Verdict |
|---|---|
| Chain the hashes | Exact, but each entry needs a second row. Old lists have none |
| Chain them, and store every 64th | A page would read up to 63 more entries, of any size |
| Put the object's life in each page | Snapshot copies hold only its data, and a delete starts no new life |
| One name for the list, changed by the first push after a restore | It would end a second time those who had begun again after the restore |
| **A name for each stretch of the list** | Built |

**Fix.** A list's first push, and its first after each restore, notes the position and the object's version. That version seeds the marks from there on. A follower whose entries a restore has left alone goes on.
The page's form and both clients are unchanged. Nothing is noted until `finish-upgrade`, since 0.3.0 would give other marks for the same entries.

**What is left,** by reasoning. A recovery that loses acknowledged writes starts no branch, so there only the hash of the value tells.

**Cost.** One row for each list, and one more lookup for each push and each page. Not timed.

**Tests.** `an_equal_entry_of_a_new_list_has_another_mark` and `a_follower_is_told_if_its_list_is_replaced_even_by_one_with_equal_entries`, which failed before. `list_marks.rs` has restores and the upgrade.
