# A checkout that is sent again after a restore charges the card twice

Covers K12 and `operator/k12-charged-twice`. The manual admitted it, and the model tester of the operator's tools showed it.

**How it showed.** A seat was held, the cluster exported, and the order started under a key. After the restore the same request under the same key made a second
charge, with no refund, in 2 runs of 2.

**Cause.** Each request begins a new chain of effect keys, and Larkspur's `reference` held the time and the version. So the restored cluster had no name for the
first charge.

**Fix.** The hall names each payment, from what a restore keeps: its id and time of creation, the order's id and seats, how often that id has paid, and how often
the hall has been restored. An order in a restored hall first refunds the names that it would have had before, and then pays under its own. One that gets no
seats refunds them too. See [the decision](../payments-across-a-restore.md), which has the options that failed.

**What stays.**

- The runtime still gives a repeated request new effect keys. The decision says why it must.
- If one file is restored twice, both clusters use one name. It is also the charge's key, so the card is charged once. But if the first of them refunded it, the
  second sells on the replayed approval: `known_bug_a_checkout_is_not_sold_on_a_charge_that_an_earlier_restore_refunded`. The second cluster is the first, byte
  for byte, so it can tell only by asking the payment server, whose two requests both change something.
- A first checkout from before `finish-upgrade`, or in a hall made after the export, had a name that the restored cluster cannot know.

**Cost.** The hall keeps a row for each order that pays, and writes two more rows for each lock. In a restored hall, each order makes one more request of the
payment server for each restore, three at most, and a buyer who repeats an order sees a charge, a refund and a charge. None of it was measured.

**Tests.** In `stories/repeated_effects.rs`: `a_keyed_checkout_that_is_repeated_after_a_restore_is_paid_for_once`, and the same after a refund, with a lapsed hold,
and across two restores.
