# One slow disk let no election end

Covers `replication/slow-disk-no-election`. Found by the model tester of replication.

**How it showed.** With one node's syncs at 500 ms, and the owner's site and one more machine dead, objects gave 503 for all 30 s. Every disk at 250 ms did it with only the owner dead.

**Cause.** A vote needs the candidate's sync and then the voter's, but the wait for it was a round trip plus 270 ms, and never grew. Each new term made the slow disk start again.

**The fix.** The wait doubles with each term that has elected nobody, up to 4 s. A member counts those from its log's last term, so it needs no state and all count alike.
That ended every election, but the story still took 7.7 s: two or three terms of a second each, and then a handover to the slow node that lost one more. So a candidate also waits up to 1.5 s for a voter that has just granted its pre-vote
or handed it the lead, and meanwhile backs nobody else. The story then takes 3.2 s, all in syncs that are needed.

**Cost.** If only three members run and one's vote is lost on the way, their election is 1.2 s later. Split votes are retried more slowly from the second on.

**Tests.** `slow_disks.rs` in the simulator's stories.
