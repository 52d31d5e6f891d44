# `/healthz` showed an outbound cut late

Covers `record/healthz-late-after-outbound-cut`. Found by the model tester of the record.

**How it showed.** A far site's nodes stayed at 200 for 2.35 to 2.53 s, and for up to 2.6 s in the simulator. An inbound cut showed in about 1 s.

**Cause.** The far node led all its shards, so the cut made them fail over. Each new leader began by saying that it heard every follower, and took that back only after its own second of silence. So the node looked well again, and had its 600 ms of grace anew.
The report blamed the 600 ms between a slow follower's heartbeats, and advised asking all at each one. But a follower that has missed an answer is asked at each already.

**The fix.** A leader says that it hears a follower only once that has answered, and then says so at once. The grace for handovers covers the round trip between. A node that its leader has stopped hearing gets no grace.

**Cost.** One more heartbeat to each follower in each term. Idle packets are unchanged.

**Test.** `an_outbound_cut_shows_in_a_nodes_health_within_two_seconds`, in the simulator's stories.
