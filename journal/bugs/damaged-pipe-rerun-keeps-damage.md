# After a damaged pipe, an import of the intact file succeeded and kept the damage

Found by a second model tester of the operator's tools, and reported as `damaged-pipe-rerun-keeps-damage`.

**How it showed.** One character changed on its way to `roost import -`, which failed at the checksum and advised running it again. That exited 0, and a register read 9000 for 1000.

**Cause.** From a pipe, objects went live with the file's receipt before the trailer had been read.

**Fix.** A pipe is copied to a temporary file and checked whole, as a file always was. So a pipe that is cut short or damaged imports nothing, and leaves no id half imported and no part of another cut.

**Considered.** Holding back every object's last page needs no disk, but leaves every id unavailable if there is no intact copy. A checksum in each record would not help older files. An hour before, I had put the reading of
a slow pipe on a thread of its own; this made that needless, and it is gone.

**Tests.** `a_pipe_that_is_cut_short_or_damaged_imports_nothing` replaces a test that expected a cut pipe to import some objects and start no work. `no_work_starts_while_an_outage_keeps_an_object_of_the_file_out` timed its
outage by a pipe, and now makes it with a partition.

**Cost.** Room in `$TMPDIR` for the whole export, unencrypted, in a file that has no name. In `export - | import -` the two no longer overlap.
