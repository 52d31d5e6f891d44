# A second file wipes what `resume` must name

**Open.** A model tester found it, on real processes of a build of 0.6.0. 0.5.0 named nothing.

**How to show it.** Import `default` from a cluster with a private host and a backup, so that `resume` names both. Then import another cluster's whole export, with objects of another tenant only. `resume --tenant default` now exits 0 with neither set, so effects to that host would be given up.

**Cause.** Any shut tenant that a header names counts as that file's (`is_bound`), and `bring_rest` replaces its `Needs` where it should merge them.
