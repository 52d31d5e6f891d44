# A partial restore lacked its app, and succeeded

Found by a model tester of the fixes to imports and the backup.

**How it showed.** After a metro was lost, `export --from --partial` warned that it could not read the release, though the store had it. The import exited 0, and calls got 404.

**Cause.** The release's files were read as of the partial cut, when their shards' logs had ended. And the file did not say that a release was missing, so it looked like one of a tenant that had none.

**Fix.** Files never change, so such a one is read as of the last whole cut. If that fails too, the export marks the app, and an import refuses until the tenant has a release.

**Rejected.** Taking the release of the `--fill-from` file, which may be older than the data.

**Cost.** One optional member in an export's header, which 0.3.0 ignores.

**Test.** `a_partial_restore_brings_a_release_that_the_store_has_and_otherwise_fails`.
