# A `--class` file started its work beside a live hall, and refunded a sold order

The model tester of the restore fixes found it, on real processes of 9046093.

**How it showed.** `export --class checkout` caught an order in `paying`. It was sold, the checkout was deleted, and the file was imported into the same cluster. The import
exited 0 with no notice. The charge was refunded, while the seat stayed sold and the cart kept its ticket. It held with a whole export.

**Cause.** The import held work back only if an object of the file was left out, and the header did not say that the file was filtered.

**Fix.** The header has `only_class` or `all_classes`, which d031bd6 ignores. A filtered file's objects with timers, messages or effects are held back unless `--start` names them.

An earlier release's `--class` file is, byte for byte, a whole export of a cluster with objects of one class. So only the operator can tell, and such a file counts as filtered, unless its app had no other class.
The first fix left those files alone, for fear of stopping plain restores. But an app that has several classes seldom has objects of only one, and the error names the way on.

**Rejected.** Holding the work back only if the importing cluster has objects would spare that rare restore. It would also start each file of a restore that goes class by class, if it came first.

**Cost.** Whoever restores a file for each class must add `--start`. So must one who restores a whole export of an earlier release that has work, and objects of only one of the app's classes.

**Tests.** In `cluster/restore_outcomes.rs`: `a_file_of_one_class_starts_no_work_until_it_is_named` and `an_earlier_releases_file_of_one_class_starts_no_work`.
