# A metro whose logs are ahead takes no time from one that is right

**Open.** It costs service until an operator acts, and gives no wrong answer.

**Who found it.** Seed 40 of the random stories at 258cc2fb: "shard 0 has no lease". It was not shown on real processes.

**Cause.** An operator accepted a false jump of 9,755 s, and 30 ms later every machine lost power. The five members of the odd shards had logged the jump, and those of the even shards had not.
The clocks were mended, and an order 25 ms later held only among the even shards' members. The others then heard five keepers of the true time. But `find_by_running_clocks` takes a keeper that is far behind the logs for a paused one, so they went on waiting. The even shards waited to audit the odd ones.
The simulator's operator gives no further order once several nodes have the time, since the guarantees list no such wait. `roost accept-time` does go on until no node needs one.

**Wrong guesses.** The early replacement of members, the limping node and the racing of followers. The clock's code is the same at adbfe750, where the seed passed, and at dc15e7ef, where it passes again. Only the dice differ.

**Why it is open.** The nodes could go back to a time that other metros and three wall clocks agree on. But a shared time server that jumps back, with a false word or a pause in the other metro, looks just the same, and would then make a healthy metro late.
A jump back needs [an operator's word](../an-operators-word.md) today, and we kept that.

**A second look found no safe rule either.** We tried, on paper, to let two running clocks of another metro stand for the operator, if three wall clocks agree with them. It fails with no pause and no false word in force.
Let the whole cluster be 12 hours late. The clocks are set, and the true order reaches one metro only. That metro reboots, and all clocks fall back to their old error. Every log, clock and message is then as in the bug, but the logs are right.
The rule would undo a true order because of wall clocks alone, which the guarantees forbid however many are wrong. That rules out going back, but not going on from the logs, with the running clocks measuring only the outage. Nobody has tried that.

**It needs no second metro.** In seed 5003120 at a0b02448, three members of a shard had logged a false jump that two others missed, and then rebooted. The two kept the time, and the three waited beside them.

**An excuse that was taken back.** 15f8515d had the simulator's operator end this wait, so such seeds passed. [A second reader](../loosened-checks.md#logs-that-are-ahead) judged it looser, and wider than its case. The check is as it was, so a seed can fail in this way.

**The way out.** `roost accept-time` names the jump back, and `--by-seconds` makes it.

**Tests.** `known_bug_a_metro_whose_logs_are_ahead_takes_the_true_time_from_another_after_a_reboot` shows the wait, and `an_order_gives_the_true_time_to_a_metro_that_rebooted_with_logs_that_are_ahead` its end.
`a_metro_that_alone_had_the_true_time_does_not_go_back_with_its_clocks_at_a_reboot` is the mirror image, which any fix must pass. `known_bug_members_that_reboot_with_an_accepted_jump_serve_beside_two_that_missed_it` is the second seed.
