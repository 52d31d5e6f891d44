# Mail for a healthy object whose registrar is down waits behind searches for a lost region

Found by the model tester of the mail fix. [Addressing mail](../addressing-mail.md) (798e3f9) left it. Nothing is lost.

**How it showed.** 40 sales with plain ids were pinned to a3, and then `roost add` gave a3 another node. Metro b, with half their registrars, was killed, and 10,000 checkouts in a1 each waited for another sale in b. Buyers in a1 then checked out of the 40.
16 took over 10 s, and 8 had not ended after 45 s, though direct calls of those sales answered 200, in 2 runs of 2. With the 10,000 waiting for one sale, the same 16 took 3 to 7 s.
d031bd6 was not run. It [waits for b's return](stale-mail-route.md), so this is no regression.

**Cause.** After an `add`, an object stays in its old shard until it is used. `shards_to_search` in `tasks/addressing.rs` tries one shard of each site in a round, and the home shard again in every other round, so it needs many rounds.
From round 5 each round waits its turn behind every missing receiver, 2 ms for each, which was 5 s here. By reading, sites beyond the nearest 48 are also reached only by paced rounds, and a new leader paces every search from its first round.

**Fix.** The search is turned round (`tasks/search.rs`). After five rounds a receiver joins one list of the missing, and every shard of the cluster has a place in that list. It is asked for up to 2,048 names at a time, and for each once.
A silent shard is tried with one name a second, and goes on from its place when it answers. The background scheduler paces it all. The rule for sending is unchanged.

**Not chosen,** by reasoning. Batching the old turns: healthy mail would still wait behind every repeated search. Backing each receiver off: one whose shard was in a failover during its first pass would then wait for minutes.
Making each silent shard a suspect of each receiver: 100,000 receivers and 40 lost shards are four million entries to pass twice a second.

**Cost,** by reasoning. Each missing receiver is named once to every live shard, so a new leader with 100,000 of them and 40 live shards spends its background budget for 45 s. Mail that only the search can deliver may wait for that.
An object that moves between two shards during a pass, while its registrar is down, is found by the next pass.

The tester's script, run once on a debug build: the slowest of the 40 checkouts took 3.3 s.

**Tests.** `a_search_for_a_healthy_object_does_not_wait_behind_those_for_a_lost_region` and `a_search_finds_objects_that_are_out_of_their_lane_beside_much_mail_for_a_lost_region`, in `stories/mail_backlogs.rs`.
