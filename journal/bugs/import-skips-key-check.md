# An import admitted keys that a higher schema could not read

Found by the model tester of the fixes to deploys.

**How it showed.** A cluster's release of schema 2 lacked a word of a key that the file had at schema 1. The import succeeded, and a range answered 500.

**Cause.** Only deploys compared keys across schemas.

**Fix.** The import compares them too.

**A failed fix.** The check first went among those of proposed changes. That passed the tester's script and failed the test: a file that adds nothing to the record is never proposed.

**What remains.** By reading, an optional member that the higher schema lacks is still let in. Refusing that would also refuse exports of 0.3.0 from before a migration that dropped one.

**Test.** `an_import_is_refused_if_a_higher_schema_could_not_read_its_keys`.
