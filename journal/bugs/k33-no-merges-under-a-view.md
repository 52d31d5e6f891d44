# While an export, a repair or a move read a tight disk, nothing was merged

Covers K33, which a model found by reading the journal.

**How it showed.** Each checkpoint adds a run, so the runs passed their limit of 32, and every scan seeks in them all.

**Cause.** `next_step` did nothing while the tables that only views read outweighed the free space. That keeps merges from filling the disk.

**Fix.** Past 16 runs it then merges the newest, as many as fit in a quarter of the free space. Asking which runs a view holds would be exact, but the store does not know its views.

**Cost.** A merge of runs that a view does hold takes up to that quarter until the view ends.

**Test.** `runs_stay_few_while_a_view_is_kept_on_a_tight_disk`, which was expected to fail.

**Also in K33, and left.** Changes of the configuration and receipts of imports are never removed. They grow by an operator's commands only, and no bound is promised that a test could hold them to.
