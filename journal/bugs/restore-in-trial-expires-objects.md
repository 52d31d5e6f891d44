# A restore from within a trial deleted the trial's objects

Found by a model tester of the operator's tools. 0.3.0 has it too.

**How it showed.** Objects were written under an `expireAfter` of 15 s, and a trial gave half of them a day. An export taken 20 s later was imported. The old cluster had 25 objects, and the restored one had none.
The same happened with no trial if the fresh cluster already ran the release with the short span.

**Cause.** An export carried only [the spans that a deploy had ended](shorter-expiry-deletes-unwritten.md). But an import ends spans too: the trial's, and the live release's if the tenant keeps its own.

**Options.** Only loading a release shows its spans, and an export from a store has no node.

| | Why not |
|---|---|
| Ask a node as the export is taken | It leaves out exports from a store |
| Record each release's spans in the configuration | It leaves out releases that 0.3.0 deployed, and its stores and exports |
| Load the release in the exporting command | It would run tenants' code on the machine with the operator's keys, and not every build has the sandbox |
| **Put the running releases' code in the file, for the importing cluster to load** | Chosen |

**Fix.** If the releases that will run differ from the file's, the import compares their spans by the same rule as a deploy, and records those that it cuts short as ended at the cut. That covers files of one class, and the live release of 0.3.0's exports.
A release that cannot be read or loaded counts as having no expiry. Putting one object back needs none of this, since it is a write.

**Cost.** A file has the trial's code too, and a file of one class has its app's. Before `finish-upgrade`, an import that would shorten a span is refused, as such a deploy is. So is one with other releases [until a node has been upgraded](import-fails-beside-released-nodes.md).
An export that 0.3.0 took says nothing of a trial.

**Tests.** `an_import_leaves_the_objects_of_a_trial_its_longer_span` and `an_import_under_a_release_with_a_shorter_span_leaves_an_object_its_own`.
