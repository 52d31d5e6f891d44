# An entry counted as backed by logs that could still be replaced

Covers K3. Found by a model's reading. No loss was ever shown.

**Cause.** A new leader raised the backed entry as soon as three whole members had it, though one's log might end in an earlier term. As a candidate that member could take a stand-in's stale log of a term between, and lose the entry.

**Fix.** The backed entry rises only once three whole members hold the term's first entry, as with Raft's own rule for commits. Any log that beats theirs then has it too. A recovery without a stand-in is as before.

**Test.** `an_entry_is_backed_only_by_logs_that_end_in_the_leaders_term` watches the rule itself. The loss was not staged: it needs three terms and two more bad disks.

**Cost.** After a failover the log is trimmed one ack later. Not timed.
