# Refuges ignored load, and undid balance

**Who found it.** The model that traced the collapse at full size.

**How it showed.** Slow links sent four busy shards to one neighbour. That handed one away twice, and had it back within 140 ms. In the simulator there were 24 elections in 5 s, and a fifth of the calls failed. With the collapse fixed, that one refuge still had 95% of the full size's misses, beside a neighbour that led almost nothing.

**Cause.** A node told of its room only while shards that it anchors were away, so a refuge never did. And a shard's new leader did not know its work until the next review, so nothing barred it. Members were ranked by lateness alone.

**Fix.** Any node that has given a shard away tells of its room. No shard takes refuge on a node that is strained, or has no room for it. A shard that has just come counts as too large until it has been measured.

Of the members within 2.5% of the least lateness, the one with least heat is chosen. Shards flee within the same few milliseconds, so they still choose the same. A refuge therefore offers one hot shard each 0.1 s, which goes if that evens the two nodes out.

**Not taken.** Choosing among such members by the shard's id, which needs no second handover. But four shards would still all meet one time in eight, and it would not see a sale that is there already.

**Cost.** One more handover for each shard that is passed on, whose callers may then be up to 2.5% more often late by their paths. The gain has not been measured at full size. Five small reports a second to each neighbour, for five minutes after a node has given a shard away.

**Tests.** `hot_threads::a_shard_that_a_full_refuge_gives_away_does_not_flee_back_to_it` and `hot_shards_that_flee_a_slow_link_together_share_out_the_refuges_that_are_nearly_as_good`.
