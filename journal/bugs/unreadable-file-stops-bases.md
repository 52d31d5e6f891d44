# One unreadable file stopped its shard's bases

Found by a model tester of the fixes to the backup. It was a regression of [reading files back](damaged-backup-looks-whole.md), and was never released.

**How it showed.** One log file gave EIO. After four times `--keep` its shard had no new base, `latest` could not be exported, and no alert had a cause. 0.3.0 took three bases.

**Cause.** Only wrong contents counted as damage. Any other error ended the review before it decided on a base or on pruning, and the file stayed due.
The same held for a base's index, for `last-cut`, and for a `damaged/` mark that a full store refused.

**Fix.** A file is damaged if three reads in a row fail, and the store's identity can be read after each. If that cannot, it is an outage, and the review fails as before. `status` goes by the same rule. A refused mark is written in a later review.

**Rejected.** Passing over the error would let routine bases go on, but would leave up to a day unrestorable with no alert.

**Cost,** by reasoning. A store that fails just those three reads causes a false gap alert and a needless base. Nothing is deleted, and `status` lists the times again once it can read the file.

**What stays,** by reasoning. A mark that is still refused when its leader changes is forgotten.

**Test.** `neither_an_unreadable_file_nor_a_refused_mark_stops_a_review`.
