# A clean stop that crossed a change of voters counted as a crash

Covers `replication/clean-restarts-race-a-stand-in`. Found by the model tester of replication.

**How it showed.** The second SIGTERM came within a round trip of the first stop's stand-in. Up to 16 of 24 shards then waited for the dead site. The older story, which tries gaps in steps of 50 ms, stops a near member and missed it.

**Cause.** The joint entry and the news of the stop crossed on the wire, so neither guard saw the other. Taking the entry made the attesters forget the first stop and refuse the second. Any change of voters could do it.

**Fix.** A stopping member gives notice to all members, and goes on acknowledging until its leader has answered with no change open. A leader begins no change that lacks a quorum, on either side, without those that have given notice.
Learners and stand-ins give notice too, since a change may need them. The rules of [attesting](../clean-stops.md) are unchanged, so safety does not rest on any of this.

| Set aside by reasoning | Why |
|---|---|
| Attesters remember a stop across a change | Old disks would count. |
| Send the news of the stop twice, the first time as notice | It needs no new message. But a late receipt of the first could replace that of the second, and a change makes the leader forget it. |
| Use the `draining` flag of an ack | A drain can last for hours, and would hold up repair. |
| Commit the intent as an entry | It needs a new kind of entry, and a quorum, for what one answer gives. |

**Tests.** `two_clean_restarts_beside_a_dead_site_need_no_operator_as_a_stand_in_enters` and `a_clean_stop_never_crosses_a_change_of_voters_that_needs_it`.

**Cost.** A stop takes a round trip to its farthest leader more, and up to 0.7 s if a leader has just died. The node waits 1.5 s for its stop to be synced, where it waited 1 s. Neither was timed.

**What is left.** The two messages are new in wire 5, so the race stays until `roost finish-upgrade`. A stop also counts as a crash if a change stays open for 0.7 s more, since a node must end when it is told to.
