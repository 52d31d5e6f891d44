# A shard that spans two metros carries a jumped time from one to the other

**Open.** It takes a metro of under five sites, or a repair across metros. Then the clocks of both metros must jump, and one must reboot whole while it cannot reach the other.

**Cause.** A node catches up with any voter of its shards that is ahead, unless three wall clocks are behind that.

**Why every rule is wrong in some run.** The near members see their wall clocks jump an hour. The far member returns from a reboot, with a time that is an hour ahead of theirs.

| | Run A | Run B |
|---|---|---|
| The near machines | Ran on | Were paused for an hour, and had their wall clocks set as they resumed |
| The wall clocks | Are an hour fast | Are right |
| To follow is | Early | Right |

Being late deletes nothing, so it would still be better not to follow. That is a choice of failure, and it takes three changes, which we reasoned through and did not build:

1. Ignore a voter that has rebooted and is far ahead. By itself this only puts the loss off until the next fault.
2. Keep that voter from leading, as [wide shards do](../wide-shards.md#time). Otherwise a failover frees the holds. Every failover would then wait for three voters' times, and a shard with two times and one member down could stop.
3. Say in each message whether a time came from wall clocks after an outage, and store that. Otherwise a near member that reboots takes the later of the two times, since it cannot tell which voter is the stranger.

The second puts a cost on every ordinary failover, for a case that needs four faults. Earlier attempts on these rules have [turned one failure into another](mended-clocks-count-as-slow.md).

**Test.** `known_bug_a_shard_that_spans_two_metros_carries_no_jump_between_them`.
