# An old node that was cut off for a clock jump never came back

Found by a model tester of [that fix](one-old-node-ends-dispute.md), which caused it.

**How it showed.** During an upgrade three clocks jumped for 15 s. The d031bd6 nodes followed, and were cut off as meant. They stayed so with five right clocks, and one crash then stopped every shard.

**Cause.** Their messages were dropped whole, so nobody echoed them. A reading of a clock needs an echo, and with no readings they never left the time that they had followed.

**Fix.** They are echoed and their pings are answered. Only the shards' parts are dropped. It costs nothing.

**Test.** `an_old_member_that_is_cut_off_for_its_time_is_still_echoed`. Our first story waited for the member to return, and passed without the fix too: the simulator's "old" node runs today's clock,
which finds its way back alone. The tester's script, with the real d031bd6, now holds.
