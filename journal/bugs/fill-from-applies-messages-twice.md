# The restore of a lost metro applied messages twice

Found by a model tester, on real processes.

**How it showed.** London was cut off, shipped its backup for some more seconds, and was lost. After `export --partial` and `import --fill-from`, accounts had been credited twice. Every command exited 0.

**Cause.** A batch that London had applied and not acknowledged was in the partial file as undelivered, and in the earlier file as applied. The export marked such a batch only if its receiver was in the partial file.

**Fix.** The import compares the two files (`mail_in_doubt.rs`). A batch that was under way gets the same marks in a filled receiver, so it becomes failed work, and is named after `Check:`. It gets none if the earlier cut shows it undelivered:
its sender still had it, or awaited nothing from that receiver. A file that is later than the partial one is refused, since any of the partial file's work may be done in it.

**Options.** The tester suggested marks in the partial file. That needs a larger header, and would not help a file of 0.5.0, whose rows already tell what was under way. To mark all of it would give an operator every message since the cut to judge, even beside a file that is a day old.

**Cost.** A sender that had another batch out at the earlier cut is doubted without need. The import keeps a digest of each filled name.

**Test.** `mail_is_marked_unless_the_earlier_file_shows_that_it_was_undelivered`.
