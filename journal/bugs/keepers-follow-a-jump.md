# A metro that kept the time took another's, which had followed a jump

**Who found it.** The simulator: seed 1500000111 at e79eb89, the only failure of 1,500. It has not been shown on real processes.

**How it showed.** Nearly every clock steps by hours or days about once a second, while nodes restart. At 26.5 s one metro, with no keeper, starts 12.8 days ahead, which is the loss that cannot be fixed.
At 38.7 s the other metro, whose nodes keep the true time, leaps 12.6 days. The simulator missed that, since its excuses cover all metros. It failed at 46.7 s, when a leader leapt 26 hours more.

**Cause.** We printed every leap with the readings behind it. Both came from a node that shared no shard with the one that leapt. A leader that looks for a spare pings nodes of other metros, and every
ping bears a report of clocks. [The latest time wins](../latest-time.md), since a peer that is ahead shows that this node was paused. That holds only of peers that once had the same time. Right wall clocks would have refuted the stranger, but
they had jumped. At 46.7 s it was a stranger's *log*, which sent a keeper back to finding the time, by the wall clocks.

**Wrong guesses.** That a node of the same metro had started and set its time by the clocks, and that the metro had no keeper at 38 s. Then that ignoring strangers was enough: the story showed that the spare is a voter 2.6 s after the first ping.

**Fix.** Only voters of a node's own shards count (`cluster_clock/fellows.rs`). One that becomes so while the node keeps the time is pinged until it has shown the same time, and is not believed meanwhile if it is over 10 s ahead.

**Tests.** Three stories in `foreign_times.rs`: a spare that is asked, one that joins from the metro that is ahead, and one that joins it.

**Cost.** A few pings when a shard's voters change. A metro that is late no longer catches up with a spare from one that is right, and stays disputed until `accept-time`. Not measured.

## The spare itself

That fix left two losses. A member that restarted did not know that the spare was new. It went by the first two keepers that it heard, to it the one that was behind had been paused, and it took the others along.
And the spare went by its own time if it came to lead.

**Fix.** A leader takes no learner, voter or stand-in whose time is over 10 s from its own (`has_foreign_time`). The node counts as down, but is still pinged, so it joins once the times agree.

- The rule holds both ways. A spare that is *behind* would take the shard's time at its next restart, and carry it home.
- It does not ask who is right, since wall clocks that have jumped would side with the wrong one.
- It covers siblings, which share a site but no shard, and so not always a time.
- A node that keeps no time is refused only if its log is far ahead, and neither a setback nor the wall clocks refute that. To refuse every such log could bar a node for good: one in no shard is put right only by joining one.

**Not chosen.** Waiting at a start for all members when keepers are far apart, and going by three that agree. Three paused members would then outvote a right one, and the spare could still lead. It was not built.

**Tests.** `a_member_that_restarts_beside_a_spare_that_is_ahead_does_not_take_its_time` was the known bug's. Others in `foreign_times.rs` cover the other direction, a sibling, a farther spare and a time that is put right. The rule for logs has no test of its own.
Two stories that had a foreign spare join now assert that it does not. The guard for newcomers that they covered has a unit test, `a_voter_that_joins_with_a_time_far_ahead_takes_nobody_along`.

**Cost.** A shard whose only spares have another time stays a member short until `accept-time`, and `roost remove` has no spare to turn to meanwhile. Each message also costs one insert in a map. Not measured.

## What is left

- New nodes and moves also passed the time on, until [the guard was widened](../measured-outages.md#foreign-times).
- The rule is about joining. A shard that spanned two metros *before* one of them restarted into a jump still links their times. `known_bug_a_shard_that_spans_two_metros_carries_no_jump_between_them` shows it. No simple rule ends it:

| Rule | Against it |
|---|---|
| A node that starts waits for every fellow, not for one whole shard | Its neighbours with no far fellow still follow the clocks. If it waited for them too, a cut link would keep a healthy node down. |
| A keeper does not believe a fellow that has rebooted | The shard then has two times, and loses its holds when that fellow leads. A keeper that was truly paused would stay late. And one that restarts forgets whom it distrusted. |
| That, and only members with the time of three may lead, as in wide shards | A metro with two sites is outvoted in its own shards. It was not built. |
