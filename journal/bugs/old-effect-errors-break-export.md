# Long errors that d031bd6 had stored made an export that could not be imported

Found by a fourth model tester of the restore fixes.

**How it showed.** Eight effects of one object had failed under d031bd6, with 2 MB of error each. The export exited 0 with a line of 21 MB, and the import refused the whole file.

**Cause.** d031bd6 kept whole errors, all in one row. This release shortens them only at the object's next failure. The export copied the row, and only the reader checked a line's length.

**Fix.** The export shortens the errors of failed and pending effects to what this release keeps. The import does so too for a line that is too long, so d031bd6's own files open.
A record that is still too long fails the export by name, and not the restore.

**Rejected.** Raising the limit on records would raise that on every admin request, and put rows of up to 64 MiB in the log, for text that nothing reads in full.

**What stays.** d031bd6 could also store a callback that holds such an error. That is an argument of the tenant's method, so it is not shortened. If it is over about 13 MiB, exports fail until it has run or is discarded. Not tried.

**Cost.** The command may hold a line of 128 MiB, and decodes each effect's row once more. Not measured.

**Tests.** `cluster/long_errors.rs`, and `a_record_that_no_import_would_take_is_not_written`.

**Since 0.3.0** a callback's error is shortened too, to the 64 KiB that a new one gets: `a_callback_keeps_its_context_and_the_start_of_its_error`.
