# Mail for a lost metro deposes leader after leader in a healthy one

**Open.** Found by a model tester of the record, on real processes. 0.3.0 has it too.

**How it showed.** London was down, and a timer in New York wrote to 200 more of its objects at each ring. Once some 230,000 to 500,000 messages waited, a change of leader began a loop of step-downs, which outlasted London's return and a restart of every node.

**Cause.** The limit of 100,000 receivers held back only requests. A new leader reads all waiting mail in one step, which then outlasted its node's leases.

**What is fixed.** An object rests once its timer has sent mail for which a request would have been refused, until that mail has left or the shard has room.

**That is not enough.** In the tester's script the mail then stopped at 102,400 messages, but the loop came all the same: 380 step-downs, and carts out for up to 12 s. That was one run of a development build, with a load average of 45 to 90 on 32 cores.
So the step itself has to be paged, and so has `remind`, which passes over every receiver twice a second.

A handler of a message or a callback is not held back, and each call to a resting object rings its due timers, so those can still pass the limit. A shard that already has too much is not helped.
Paging the step needs new mail to queue behind rows that have yet to be read, and is not built.

**Tests.** `timers_rest_while_their_shard_is_full_of_mail_for_a_lost_metro`, and the known bug's after it. Neither shows the loop, since a step takes no time in the simulator.
