# A follower misses that its list was replaced

**Still open.** A model tester showed it on real processes.

**How it shows.** After a delete or a restore, a list that has an equal entry at a follower's position goes on as if it were the old one. That is likely in a list of reactions or of "joined" notes.

**Cause.** An entry's mark is a hash of its value, and a follower compares only the last one that it has passed.

| Option | Verdict |
|---|---|
| Chain the hashes | Exact, but each entry needs a second row. Old lists have none |
| Chain them, and store every 64th | A page would read up to 63 more entries, of any size |
| Put the object's life in each page | Snapshot copies hold only its data, and a delete starts no new life |
| One name for the list, changed by the first push after a restore | It would end a second time those who had begun again after the restore |
| **A name for each stretch of the list** | The one to build |

**The plan.** A list's first push, and its first after each restore, notes the position and the object's version. That version seeds the marks from there on.
A draft of this was never merged. It must write those notes only once the upgrade is finished, since 0.3.0 would give other marks for the same entries. We had no time to add that.

**Test.** `known_bug_an_equal_entry_of_a_new_list_has_another_mark`.
