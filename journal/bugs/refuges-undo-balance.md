# A shard that a full refuge gave away fled back to it

**Who found it.** The model that traced the collapse at full size.

**How it showed.** Slow links sent four busy shards to one neighbour. That handed one away twice, and had it back within 140 ms. In the simulator there were 24 elections in 5 s, and a fifth of the calls failed.

**Cause.** A node told of its room only while shards that it anchors were away, so a refuge never did. And a shard's new leader did not know its work until the next review, so nothing barred it.

**Fix.** Any node that has given a shard away tells of its room. No shard takes refuge on a node that is strained, or has no room for it. It takes the next best member.

**Not done.** Spreading shards over refuges that are nearly as good. They flee within the same few milliseconds, before any load shows, and the one that fills now gives shards away for good.

**Cost.** Five small reports a second to each neighbour, for five minutes after a node has given a shard away.

**Test.** `hot_threads::a_shard_that_a_full_refuge_gives_away_does_not_flee_back_to_it`.
