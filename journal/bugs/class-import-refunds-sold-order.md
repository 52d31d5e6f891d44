# A `--class` file starts its work beside a live hall, and refunds a sold order

**Open.** It is fixed for files that this release writes. The model tester of the restore fixes found it, on real processes of 9046093.

**How it showed.** `export --class checkout` caught an order in `paying`. It was sold, the checkout was deleted, and the file was imported into the same cluster. The import
exited 0 with no notice. The charge was refunded, while the seat stayed sold and the cart kept its ticket. It held with a whole export.

**Cause.** The import held work back only if an object of the file was left out, and the header did not say that the file was filtered.

**Fix.** The header has `only_class`. Such a file's objects with timers, messages or effects are held back unless `--start` names them. d031bd6 ignores the field.

**What stays.** An earlier release's `--class` file is, byte for byte, a whole export of a cluster with one class. Holding back every such file would stop plain restores.

**Cost.** Whoever restores a file for each class must add `--start`.

**Tests.** In `cluster/restore_outcomes.rs`: `a_file_of_one_class_starts_no_work_until_it_is_named` and `known_bug_an_earlier_releases_file_of_one_class_starts_no_work`.
