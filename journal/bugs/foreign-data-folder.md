# A node served another cluster's data as its own

Covers `public/foreign-data-folder` and `storage/other-clusters-disk`. Found twice, by the model testers of public reports and of storage.

**How it showed.** One node started on a `data/` from an earlier cluster with the same names. It was confirmed, came to lead, and 60 of 60 values were wrong.

**Cause.** Nothing in the folder named its cluster or node. Every cluster begins at term 1, so equal terms and indexes passed for equal entries.

**Fix.** The log and the store each have a label with the cluster, the node and a number that the pair shares. A foreign label is refused before
anything is written, even if the data is also damaged. [data-labels](../data-labels.md) has the options, and the rule for data that has no label.

**Tests.** `a_node_refuses_another_clusters_data_and_catches_up_once_its_folder_is_empty` on real processes, and `disk/tests/labels.rs` for swapped nodes,
half a folder and a flipped bit in a label.

**What is left.** Until `finish-upgrade`, data with no label is adopted, since the last release may have written it a moment ago. Foreign data of
that release is then as harmful as it was.

**Cost.** After `finish-upgrade`, a copy of `data/` from before the upgrade needs an operator's word, or an empty folder in its place.
