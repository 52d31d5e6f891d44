**Open.** While an export, a repair or a move reads a tight disk, nothing is merged.

Covers K33, which a model found by reading the journal.

**How it shows.** Each checkpoint adds a run, so the runs pass their limit of 32, and every scan seeks in them all.

**Cause.** `next_step` does nothing while the tables that only views read outweigh the free space. That keeps merges from filling the disk.

**A fix.** Go on merging the runs that are newer than the view, which retires nothing that it holds.

**Test.** `known_bug_runs_stay_few_while_a_view_is_kept_on_a_tight_disk`.

**Also in K33, with no test.** Changes of the configuration and receipts of imports are never removed. No bound is promised that a test could hold them to.
