# Mail for a lost region keeps healthy nodes busy with searches

Found by the model tester of the mail fix. [Addressing mail](../addressing-mail.md) (798e3f9) caused it. Nothing is lost.

**How it showed.** Of two metros of five sites, b was killed. 6,000 checkouts in a, 300 a shard, each waited for another sale in b, and no more requests came. The five idle nodes of a went from 0.1 cores in all to 1.0 and 2.3 in two runs, for as long as the outage lasted.
The median near write went from 12 to 24 ms and from 8 to 13 ms, on a busy machine. With all checkouts waiting for one sale the nodes used 0.26 cores, and with d031bd6 0.06 to 0.11.

**Cause.** `begin_round` in `tasks/addressing.rs` searches up to 16 sites for each receiver separately, and never slows below 500 receivers a second for each shard, even when hint and registrar are merely down.
Turns that are 2 ms apart keep questions from being batched, and each question makes its shard call a roll.

**Fix.** [Each shard is asked for each receiver once](search-misses-object-after-add.md), in batches. It starts over after 10 s and 0.1 s for each receiver, so a long outage costs each pair of shards ten names a second at most.

The tester's script, run once on a debug build: the idle nodes used 0.17 cores without the mail, and 0.19 with it.

**Test.** `mail_that_waits_for_a_lost_region_soon_costs_the_healthy_one_little`, in `stories/mail_backlogs.rs`.
