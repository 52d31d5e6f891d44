# A checkout that is sent again after a restore charges the card twice

Covers K12 and `operator/k12-charged-twice`. The manual admitted it, and the model tester of the operator's tools showed it.

**How it showed.** A seat was held, the cluster exported, and the order started under a key. After the restore the same request under the same key made a second
charge, with no refund, in 2 runs of 2.

**Cause.** Each request begins a new chain of effect keys, and Larkspur's `reference` held the time and the version. So the restored cluster had no name for the
first charge.

**Fix.** The hall names each payment, from what a restore keeps: its own unique name, the order's id and seats, and how often that id has paid. A restored hall takes a
new name. An order in a restored hall first refunds the names that it would have had before, and then pays under its own. One that gets no
seats refunds them too. See [the decision](../payments-across-a-restore.md), which has the options that failed.

**What stays.**

- The runtime still gives a repeated request new effect keys. The decision says why it must.
- A first checkout from before `finish-upgrade`, or under [a name that the file lacks](restored-twice-charged-twice.md), cannot be refunded by the restored cluster.

**Cost.** The hall keeps a row for each order that pays, and writes two more rows for each lock. In a restored hall, each order makes three more requests of the
payment server for each restore, nine at most, and a buyer who repeats an order sees a charge, a refund and a charge. None of it was measured.

**Tests.** In `stories/repeated_effects.rs`: `a_keyed_checkout_that_is_repeated_after_a_restore_is_paid_for_once`, and the same after a refund, with a lapsed hold,
and across two restores.
