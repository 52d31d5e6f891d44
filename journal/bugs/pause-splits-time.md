# Three paused machines split a shard's time

Report: `fix-clocks/pause-splits-time`.

**Who found it.** A model tester of the change that made the cluster [keep its time](../kept-time.md).

**How it showed.** Three of five machines were paused for 30 s with their clocks stopped. They stayed 30 s behind the other two, and 25 s holds made on them
lapsed within a second of a failover. No wall clock was wrong. The last release passes.

**Cause.** A node in dispute moved only for most of its peers, and each of the three saw two against two.

**Fix.** A node catches up as far as both three wall clocks of a shard and any one peer's time have come. It does so under 10 s too, since steering
would leave the members apart for a minute.

**Tests.** In `stories/one_time.rs`, seen to fail without the fix: `members_that_were_paused_catch_up_with_any_that_was_not`.

**Cost, and what is left.** If every member that kept the time was paused, it is late until it is steered or accepted
(`known_bug_the_time_is_late_if_every_member_that_kept_it_was_paused`). See [the decision](../one-time.md).
