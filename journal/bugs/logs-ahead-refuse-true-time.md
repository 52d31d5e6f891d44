# A metro whose logs are ahead takes no time from one that is right

**Open.** It costs service until an operator acts, and gives no wrong answer.

**Who found it.** Seed 40 of the random stories at 258cc2fb: "shard 0 has no lease". It was not shown on real processes.

**Cause.** An operator accepted a false jump of 9,755 s, and 30 ms later every machine lost power. The five members of the odd shards had logged the jump, and those of the even shards had not.
The clocks were mended, and an order 25 ms later held only among the even shards' members. The others then heard five keepers of the true time. But `find_by_running_clocks` takes a keeper that is far behind the logs for a paused one, so they went on waiting. The even shards waited to audit the odd ones.
The simulator's operator gives no further order once several nodes have the time, since the guarantees listed no such wait. `roost accept-time` does go on until no node needs one.

**Wrong guesses.** The early replacement of members, the limping node and the racing of followers. The clock's code is the same at adbfe750, where the seed passed, and at dc15e7ef, where it passes again. Only the dice differ.

**Why it is open.** The nodes could go back to a time that other metros and three wall clocks agree on. But a shared time server that jumps back, with a false word or a pause in the other metro, looks just the same, and would then make a healthy metro late.
A jump back needs [an operator's word](../an-operators-word.md) today, and we kept that. The simulator's check is unchanged, so another seed can fail in this way.

**The way out.** `roost accept-time` names the jump back, and `--by-seconds` makes it.

**Tests.** `known_bug_a_metro_whose_logs_are_ahead_takes_the_true_time_from_another_after_a_reboot` shows the wait, and `an_order_gives_the_true_time_to_a_metro_that_rebooted_with_logs_that_are_ahead` its end.
