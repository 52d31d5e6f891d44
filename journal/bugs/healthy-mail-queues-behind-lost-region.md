# After a change of leader, mail for healthy objects waits behind mail for a lost region

Found by the model tester of the mail fix. [Addressing mail](../addressing-mail.md) (798e3f9) caused it. Nothing is lost.

**How it showed.** Of two metros of five sites, b was killed. 30,000 checkouts in a1, 7,500 a shard, each waited for another sale in b. Then a1's machine was killed, while 200 buyers checked out of healthy sales in a3 within a second.
The healthy checkouts that were in flight stayed `reserving` for 15 to 17 s, in 2 runs of 2. That is 2 ms for each waiting receiver, so by the code 200 s at the limit of 100,000, which is longer than a hold.
With the same 30,000 waiting for one sale it took 1.9 s at most, and with d031bd6 0.7 s.

**Cause.** `Addressing::load` in `tasks/addressing.rs` asked nothing at once. It gave every receiver a turn in one queue, 2 ms apart in key order, whether it was missing or not.
A receiver that had missed five rounds, which is 1.6 s nearby, joined the end of the same queue.

**Fix.** Only searches keep to the queue. Each receiver has *suspects*: the shards that a hint, a pointer or its slot names. Every 500 ms the leader reminds each suspect of the paced receivers that it has not answered for:
8,192 of them if it answered anything since the last reminder, and one if not. A new leader takes no shard to be silent, so it asks them all at once. The rule for sending is unchanged.
Mail that only a search can deliver [still waited its turn](search-misses-object-after-add.md).

**Not chosen,** by reasoning. Unpaced first rounds for a new leader: 100,000 receivers in 16 sites are 1.6 million names a round, which could cost it the lead again.
Asking again at each answer, with no timer: two shards that point at each other during a move would be asked without pause.

**Cost,** not measured. While any receiver is paced, the leader passes over all its receivers twice a second, and sends each silent suspect one question.

**Test.** `a_new_leader_sends_healthy_mail_ahead_of_that_for_a_lost_region` in `stories/mail_backlogs.rs`, which fails without the fix.

The tester's script, run once on a debug build: the slowest healthy checkout took 0.93 s.
