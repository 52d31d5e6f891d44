# An import could bring objects to a node that lacked their spans

A model found it by reading [the fix](restore-in-trial-expires-objects.md) that records those spans.

**Cause.** The import waited 20 s for the nodes to load the change, and went on whatever they had said. A node that was behind would expire the objects by its release's shorter span.

**Fix.** The import stops before its first object if a node that answers is still behind. A silent one is no danger: a shard notes the last change that it has used, and a leader that lacks it runs no deployed class.

**Cost.** Such a node must catch up or be stopped before the import, if the file has spans to record.

**Test.** `an_import_brings_no_object_while_a_running_node_lacks_its_spans`. It shows the refusal. No test has shown the early expiry itself.

## Still open: files that 0.3.0 took

Such a file says nothing of a trial, and with `--class` it names no release at all. Take two clusters whose objects were written alike, one with a trial of a longer span. Their files are the same.
To keep the objects until their next write would leave every hold and basket of an ordinary 0.3.0 export standing for ever. To refuse would leave that release's exports unrestorable.
So the import goes by the release that it knows. Deploy the longer span first, or take the file from a continuous backup with this release's command.
`known_bug_a_file_of_one_class_from_0_3_0_leaves_an_object_its_span` shows it.

**Since then.** What this left open is [closed](../doubts.md).
