# In mid-upgrade, an import failed with a bare 404

Found by a model tester of the fixes to the backup. It was a regression of [keeping the spans that an import cuts short](restore-in-trial-expires-objects.md), and was never released.

**How it showed.** Three of five nodes ran 0.3.0, and the tenant's release differed from the file's. Each import failed with "there is nothing at this path", though no class had an `expireAfter`.

**Cause.** The command asked any node for a release's spans, and 0.3.0 does not know that request.

**Fix.** Until the upgrade is finished, it asks only the nodes that report wire 7.

**What stays.** With no upgraded node it cannot learn the spans. It refuses, and says to upgrade one or to use the nodes' own command. Going on without them could expire objects early.

**Test.** `one_upgraded_node_is_enough_to_import_another_release_of_an_app`, with the real 0.3.0.
