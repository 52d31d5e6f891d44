# A deadline passed a message that came while rows were being placed

Found by a model tester, on real processes of 0.5.0. The rule is in [interruptions](../interruptions.md). The tests are in `roost-sim`'s stories.

- **How it showed.** A hall of 400,000 rows was put back, or was in the last part of a long migration. The message that cancels its deadline came 1.7 s ahead of that. The hall was erased, and the message ran on the empty id.
- **Cause.** Both set the header's `importing`, so mail waited among the shard's rows, where no deadline looks. It was released up to 250 ms after the end, with that time.
- **Fix.** An object that is being replaced has all of its tasks, so its mail joins the queue at once. Only a whole file's import still holds mail. The row's name now has the time of arrival, and the object opens its mail with the last page, or else before its next step.
- **Dropped.** Queueing mail during an import too: an import that is given up clears the queue. Releasing it only in the background: the object may leave for its site with its last page.
- **Cost.** While a shard holds any mail, each step of its objects does one more short read. Mail that an owner of 0.5.0 held counts from its release.
- **Tests.** `interruptions::deadlines::a_deadline_waits_for_a_message_that_came_during_...`, and `interruptions::crossings`.
