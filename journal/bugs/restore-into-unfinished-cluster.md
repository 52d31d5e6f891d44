# A restore into a cluster that has had no `finish-upgrade` charges repeated checkouts twice

The model tester of the restore fixes found it, on real processes of 9046093. d031bd6 charges twice too.

**How it showed.** A finished cluster's export, of format 3, was imported into a standby that ran this build but had not finished its upgrade from d031bd6. The import exited
0. A checkout from after the export was sent again: 1 seat sold, and 2 charges stood. Under load, 19 of 50 orders were wrong. It held once the standby was finished.

**Cause.** A checkout asks its hall for lost payments only once its own cluster is finished, since d031bd6 has no such method. The import took format 3 all the same.

**Fix.** The import refuses, before it changes anything, and says to run `finish-upgrade`. Having the checkout ask regardless would not do: the standby can still go back to
d031bd6, which could read neither that call nor the file's newer rows.

**Cost.** One more command before such a restore, after which the standby cannot be rolled back.

**Test.** `a_finished_clusters_export_waits_for_the_upgrade_to_be_finished`, in `cluster/upgrade/earlier_releases.rs`.
