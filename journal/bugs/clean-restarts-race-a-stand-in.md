**Open.** A clean stop that crosses a change of voters counts as a crash.

Covers `replication/clean-restarts-race-a-stand-in`. Found by the model tester of replication.

**How it shows.** The second SIGTERM came within a round trip of the first stop's stand-in. Up to 16 of 24 shards then waited for the dead site. The older story, which tries gaps in steps of 50 ms, stops a near member and misses it.

**Cause.** The joint entry and the news of the stop cross on the wire, so neither guard sees the other. Taking the entry makes the attesters forget the first stop and refuse the second. Any change of voters can do it.

**A fix.** A stopping member could go on acknowledging until its intent has committed with no change open. Attesters that remember across a change would let [old disks count](../clean-stops.md).

**Test.** `known_bug_two_clean_restarts_beside_a_dead_site_need_no_operator_as_a_stand_in_enters`, in the simulator's stories.
