# A hall that was deleted and created again was not guarded

Found by a model tester of the second fixes to the edge. d031bd6 has no guard at all.

- **How it showed.** A sale was opened with a pace of zero. Its hall was deleted and made again by `create`. After a `join`, a `pace` and 5 s, a user who never joined held seats.
- **Cause.** A hall that knew nothing of a queue took itself to have none, and the queue, which still had its roll, sent only new admissions.
- **Fix.** [A hall never guesses](../halls-never-guess.md): it asks its queue at a user's first hold, which waits for the answer.
- **Tests.** `a_hall_that_is_created_again_is_guarded_from_the_next_join_or_pace` and `a_hall_that_is_created_after_its_queue_is_guarded_from_its_first_hold`.
  In the simulator, `a_new_hall_refuses_a_skipper_who_is_quicker_than_its_far_queue`.
