# An import admitted keys that a higher schema could not read

Found by the model tester of the fixes to deploys.

**How it showed.** A cluster's release of schema 2 lacked a word of a key that the file had at schema 1. The import succeeded, and a range answered 500.

**Cause.** Only deploys compared keys across schemas.

**Fix.** The import compares them too.

**A failed fix.** The check first went among those of proposed changes. That passed the tester's script and failed the test: a file that adds nothing to the record is never proposed.

**What that missed.**

- An optional member that the higher schema lacks, and compiled-in classes. Every import now gets a deploy's whole check. An export from before a migration that dropped such a member under 0.3.0 needs `--retire`.
- Another model tester showed that a record never learns the keys of a release from before `finish-upgrade`. A whole import now loads the file's release, and compares the two releases themselves.

**What remains.** That last check needs the file's release, so `--only`, `restore` and a file of one class go by the record alone.

**Test.** `an_import_is_refused_if_a_higher_schema_could_not_read_its_keys` and `an_import_must_retire_an_optional_member_that_a_higher_schema_lacks`.
