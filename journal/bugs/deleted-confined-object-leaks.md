# What a deleted confined object left went abroad

Found by a model tester, in two ways.

**How it showed.** One call from abroad drew a deleted id there, with the answers under its keys. And after a node's death, a repair copied a deleted object's unfinished effect, with its card, to a spare abroad.

**Cause.** A confinement lingers after a delete. But only moves by demand asked about that, and a reservation or a new birth did not. And it waited for answers and keys, but not for the work that a delete keeps.

**Fix.** Births and reservations ask the same question as other moves (`is_held_by_remains`). The review notes what it waits for only once the id has no effect, message, callback, failed work or held mail.

**Options.** To wait only for work up to the serial at the delete would change a row that 0.5.0 reads, and would miss the callback that an old effect starts later.

**Cost.** If the id is used again at once, its new work counts too. It stays, and its shard takes no member abroad, until a review finds it idle. Those come every 30 s. An order that lifts the confinement ends the wait.

**What stays.** An operator's `roost move` of the deleted id takes the remains along.

**Tests.** `the_next_caller_of_a_deleted_id_draws_none_of_its_answers_abroad`, `a_repair_copies_no_unfinished_effect_of_a_deleted_confined_object`.
