# An object that was put back into a live cluster answered its orders again

A model tester found it on ten real processes of 7224fecd, with no fault.

**How it showed.** A hall was exported during a sale, deleted, and put back with `import --start`. From a `--class` file, 5 of 60 refunded orders became sales with no charge. From a whole file,
4 to 6 carts had their ticket twice. A queue that was put back made 4 or 5 sold orders say `refunded`.

**Cause.** An export puts mail that is on its way back into its sender. The receivers were live and had heard those replies already.

**Fix.** [Work is restored only with all of a cut, into a fresh cluster](../one-rule-for-restores.md). With `import --only`, the same three trials changed no order or cart, though each file held 4 or 5 such replies.

**Tests.** `its_old_messages_and_effects_stay_out_and_its_live_ones_go_on`, and `a_file_for_each_class_restores_data_and_chosen_timers_but_no_other_work`.
