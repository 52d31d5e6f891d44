# A `DELETE` passed a spinning timer that had just been given work

A lead of a model tester of the core, which had no script. It was shown in the simulator.

- **How it showed.** A timer set itself for now and did nothing else. A message then stored a job of 300 steps for it, and a `DELETE` came during that message's turn. The object was deleted, and the job's last message never went out.
- **Cause.** A timer counted as [a runaway with no work to lose](runaway-timer-cannot-be-deleted.md) by its last turn alone, whatever had changed since. Its idle turns also counted towards the million, so after some seconds of spinning any job of its could be cut short.
- **Fix.** Any other change to the object ends that status until the timer has been idle again, and an idle turn begins its count anew.
- **Test.** `lifetimes::order::a_delete_waits_for_the_work_that_a_message_gave_to_a_spinning_timer` in `roost-sim`.
- **Wrong guess.** A long batch of messages did not hold the `DELETE` up in the test, since simulated turns take no time. The message's turn is now slowed.
- **Cost.** A `DELETE` waits for one more turn of the timer. Not measured.
