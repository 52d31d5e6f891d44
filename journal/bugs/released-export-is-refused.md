# An empty cluster refused an export of 0.3.0

Found by the model tester of the fixes to deploys.

**How it showed.** The app had a table with text keys, and a rolled-back change of an argument. The import said that the file's own release did not fit its data.

**Cause.** [The facts of keys](enum-table-key-change-admitted.md) changed the digest of each such release, so a record of 0.3.0 took its own builds for new ones.

**Fix.** A release is recorded without those facts before `finish-upgrade`, or if the record knows it so. An import looks for the live release in the file under both digests.

**Not done.** Leaving keys out of the digest would make nodes of the two releases work out different records from one change.

**Test.** `an_export_that_knows_its_release_without_its_keys_is_imported`.
