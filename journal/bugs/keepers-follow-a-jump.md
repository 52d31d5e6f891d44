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

**What is left.** Both need a metro that has already followed a jump, and a shard that spans the two.

- A member that restarts while the clocks are still ahead does not know that the spare is new. It goes by the first two keepers that it hears, and to it the one that is behind was paused. It then takes the others along
  (`known_bug_a_member_that_restarts_beside_a_spare_that_is_ahead_does_not_take_its_time`). Not tried: waiting for all members when keepers are far apart, and going by three that agree.
- The spare goes by its own time if it comes to lead the shard, as its metro does for any object that moves there. That follows from reading.
