# After a cut of a few seconds, mail takes 38 s to get through

Found by the model tester of the mail fix. [Addressing mail](../addressing-mail.md) (798e3f9) caused it. Nothing is lost or reordered.

**How it showed.** One object pinned in a1 sent a message to each of 20,000 objects in metro b, 1,000 a request, while the metros were cut apart for 4 to 6 s. The last arrived 38 s after the cut had healed, in 3 runs of 3.
With no cut it took 2.3 s, and with the cut and d031bd6 3.5 and 5 s. With no cut, but a crash of the sender's machine just after the sending, it took 2 to 15 s, by how much still waited, against 2 to 4 s with d031bd6.
Those runs used a test tenant, built on 6936cc5 at opt-level 1. The stock 798e3f9 showed it too: 24,000 checkouts over four shards ended 14 s after a cut, and with d031bd6 6 s after.

**Cause.** From round 5 a shard asked after 500 receivers a second (`PACE` in `tasks/addressing.rs`), and an answer from a shard that had been silent did not wake the other receivers that waited for it.

**Fix.** A silent shard is asked for one receiver every 500 ms, and once it answers, for 8,192 at a time. These are the [reminders](healthy-mail-queues-behind-lost-region.md), whose entry has the options and the cost.

**Test.** `mail_for_many_receivers_arrives_soon_after_a_cut_has_healed` in `stories/mail_backlogs.rs`. Without the fix, 19 of 40 sampled receivers of 4,000 had nothing 4 s after the cut.

The tester's script, run once on a debug build and a busy machine: the last message arrived 10.5 s after the cut. That is within the script's 15 s, but above d031bd6's figures, and the rest was not traced.

**Later.** In the simulator, where work takes no time, 30,000 messages all arrive within 4 s (`paced_reminders_deliver_all_the_mail_within_seconds_of_a_cut_healing`). So the protocol's waits do not explain the 10.5 s. The build and the busy machine may, but that was not shown.
