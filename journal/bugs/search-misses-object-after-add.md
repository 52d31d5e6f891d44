# Mail for a healthy object whose registrar is down waits behind searches for a lost region

**Open.** Found by the model tester of the mail fix. [Addressing mail](../addressing-mail.md) (798e3f9) left it. Nothing is lost.

**How it showed.** 40 sales with plain ids were pinned to a3, and then `roost add` gave a3 another node. Metro b, with half their registrars, was killed, and 10,000 checkouts in a1 each waited for another sale in b. Buyers in a1 then checked out of the 40.
16 took over 10 s, and 8 had not ended after 45 s, though direct calls of those sales answered 200, in 2 runs of 2. With the 10,000 waiting for one sale, the same 16 took 3 to 7 s.
d031bd6 was not run. It [waits for b's return](stale-mail-route.md), so this is no regression.

**Cause.** After an `add`, an object stays in its old shard until it is used. `shards_to_search` in `tasks/addressing.rs` tries one shard of each site in a round, and the home shard again in every other round, so it needs many rounds.
From round 5 each round waits its turn behind every missing receiver, 2 ms for each, which was 5 s here. By reading, sites beyond the nearest 48 are also reached only by paced rounds, and a new leader paces every search from its first round.

**What is left to try.** No fix was attempted. A round could ask every shard of a site, and a shard that has denied a receiver need not be asked again soon, which would also calm [the storm](search-storm.md).

**Test.** `known_bug_a_search_for_a_healthy_object_does_not_wait_behind_those_for_a_lost_region` in `stories/mail_backlogs.rs` shows the wait for a turn, after a change of leader. No story has the `add`.
