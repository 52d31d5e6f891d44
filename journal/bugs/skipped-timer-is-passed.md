# When a method's four threads were stuck, other objects' calls passed their due timers

Report: `skipped-timer-is-passed`. Found by the model tester of the core.

- **How it showed.** A timer's or a callback's method took 3 s on four objects of one node, with no fault. On a fifth, whose own turn was instant, a timer was to close an offer after 0.4 s.
  A call at 1.9 s took the offer. In the same way a callback of an object with no state was listed as `crashed`, and waited for an operator.
- **Cause.** After 2 s the node skipped every waiting turn but a message's, and so it did past 4,096 held turns while a build awaited admission. The owner took a skipped task for a panic,
  so the timer was put off by a backoff, and the queued call started.
- **Fix.** Only requests are skipped. Timers and callbacks wait as messages do, and their objects' calls wait behind them.
- **Test.** `no_call_passes_a_due_timer_whose_method_is_slow_elsewhere`, on real processes. The callback takes the same path, and has no test of its own.
- **Dropped.** Skipping the turn and leaving the task due. The owner would offer it again at once, and spin.
- **Cost.** While a method is stuck, each object with a due timer or callback of it answers no call, and keeps one turn in memory. A call that has waited long gets the retryable 429. Only the number of objects bounds those turns. Not measured.
- **Left as it is.** A callback on an empty object with a backlog of 200,000 is still listed as `crashed`, and waits for an operator or a new owner, as the manual says.
