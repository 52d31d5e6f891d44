# Mail for a lost metro deposes leader after leader in a healthy one

Found by a model tester of the record, on real processes. 0.3.0 has it too.

**How it showed.** London was down, and a timer in New York wrote to 200 more of its objects at each ring. Once some 230,000 to 500,000 messages waited, a change of leader began a loop of step-downs, which outlasted London's return and a restart of every node.

**Cause.** The limit of 100,000 receivers held back only requests. A new leader reads all waiting mail in one step, which then outlasted its node's leases.

**First fix.** An object rests once its timer has sent mail for which a request would have been refused, until that mail has left or the shard has room.

**That was not enough.** In the tester's script the mail then stopped at 102,400 messages, but the loop came all the same: 380 step-downs, and carts out for up to 12 s. That was one run of a development build, with a load average of 45 to 90 on 32 cores.

**Fix.** No step passes over all the mail.
- A new leader walks it, 512 rows every 5 ms (`rows/inherited.rs`). Until the walk ends, new mail looks for an unread row of its receiver. If there may be one, it is only written, and the walk finds it behind the others.
- Reminders passed over every receiver twice a second. They now have an index by shard, and name about 256 every 8 ms (`tasks/reminders.rs`).
- Three more were found by reading, and not measured: one step begins at most 512 rounds, the receivers are in a tree so that no step rehashes them, and another thread frees them when a term ends.

**Not chosen,** by reasoning. Reading a receiver's rows when it gets new mail: one hall can have all of them. The background scheduler: a long review on the node would then hold up the mail of purchases after a failover.

**Runs,** one each, of a development build with a load average of 50 to 190 on 32 cores.

| Waiting messages | Longest outage of a cart after the kill | As London returned and took the mail |
|---|---|---|
| 102,000, in the tester's script, before the fix | 2.0 s, with 18 step-downs | 3.0 s, with 101. That is within the script's 5 s, so the loop needs bad luck at this size |
| The same with the fix | 0.2 s, with no step-down | 0.8 s, with 4 step-downs in the cluster |
| 500,000, with reads that kept the timer ringing | 0.4 s, with no step-down | 1.0 s, with 9. Each of 1,000 sampled messages had come once after 66 s |

A second run with 500,000 also killed the sender's node, and then restarted every node, while the mail left. Carts were out for 3.2 s at most, at the restart, and each sampled message came once.

**Cost.** By the pace, mail that a new leader finds behind 100,000 other messages waits a second, and behind 500,000 five. The limits on waiting mail count only what has been read, so requests can pass them for about a second.

**Still open.** A handler of a message or a callback is not held back, and each call to a resting object rings its due timers, so those can still pass the limit.
A second model looked for a brake, and built none. To skip a due timer would let a call see a lapsed hold. To refuse the call, or to [slow a relay's senders](relayed-floods-are-not-slowed.md), would stop a healthy hall for as long as a metro is down.
The outbox, attempts and newborns [are now paged too](new-leader-reads-in-one-step.md).

**Tests.** `stories/inherited_mail.rs` counts the rows that each step takes from the store. With the page's limit taken out, one step read 30,588. With the look for unread rows taken out, its second story found old mail undelivered.
The reminders have a unit test. The bound has `timers_rest_while_their_shard_is_full_of_mail_for_a_lost_metro`, and the known bug's after it.
