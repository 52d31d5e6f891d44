# After whole folders were put back, an export had the lost history's configuration

Seen once by a model tester of the backup tools.

**How it showed.** Every node's folder was put back from a copy, and an app was then deployed. `export --from --at latest` exited 0 with the app's object and without the app.

**Cause.** A charter was named by its count of changes. Those counts came again, and a node kept any readable file of that name.

**Fix.** The number also has the run, and a cluster that has lost history begins a new one. Readers only compare these numbers, so the format's version stays.

**Rejected.** Overwriting a charter that differs would give the lost history's times the wrong configuration instead.

**Cost.** None. It applies once wire 7 is in force, so that all nodes number alike.

**Test.** `a_cluster_whose_whole_folders_are_put_back_keeps_its_two_configurations_apart`. Without the fix it failed in one run of two, since the counts must meet exactly.
