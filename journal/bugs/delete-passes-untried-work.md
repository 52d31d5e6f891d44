# A DELETE dropped a timer that waited for a migration

Found by a model tester, on real processes of 0.5.0. The rule is in [interruptions](../interruptions.md). The tests are in `roost-sim`'s stories.

- **How it showed.** An auction's timer began a long migration. A `DELETE` 600 ms later got 200, and the sale was never entered in the books.
- **Cause.** A delete was held back only for a due task that needs a newer schema. A converting object served every order. By reading, and then in a story, it also passed work that a block, a missing method or a failed migration had turned into failed work.
- **Fix.** `obstacle_to_delete` refuses it while a timer, a message or a callback has had no chance to run. Work whose own handler failed is still passed, as documented. An import's delete is not held back by the new cases.
- **The way out** is `roost failed discard`. For a migration that never ends, block the method that began it, which fails it.
- **Dropped.** Waiting for all `crashed` work: one timer that panics would keep an app from deleting its object. A new cause: 0.5.0 could not read it, so the kept error says which it was.
- **Cost.** A `DELETE` of an object with such failures reads up to 4,096 of its records, and is refused if there are more. A `World` does not refuse.
- **Tests.** `interruptions::deletes`. `a_block_lets_a_delete_pass_a_timer_that_writes_without_end` asserted the loss, and now discards the timer first.
