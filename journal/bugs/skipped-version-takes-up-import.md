# An upgrade from 0.2.0 skipped the mark that ends its imports

**Found by** the test `an_import_that_0_2_began_in_a_live_cluster_is_not_taken_up`, once wire 7 was open. It was never released.

**Cause.** 0.2.0 began imports in live clusters, and those must not be resumed. The ledger tells them by the raise to wire 6 that follows. A cluster that went from 5 straight to 7 had none, so it skipped the check that it is fresh.

**Fix.** `finish-upgrade` raises one version at a time. To count a raise to 7 as well would have kept 0.3.0's unfinished imports from resuming.
