**Open.** `/healthz` shows an outbound cut late.

Covers `record/healthz-late-after-outbound-cut`. Found by the model tester of the record.

**How it shows.** A far site's nodes stayed at 200 for 2.35 to 2.53 s, and for up to 2.6 s in the simulator. An inbound cut shows in about 1 s.

**Cause.** A mute node learns of it from its leaders, after 1 s of silence. A slow follower is asked only every 600 ms, which delays both the silence and the news. The 600 ms of grace for handovers come on top.

**A fix.** Give a mute node no grace, and ask every follower at each heartbeat, which costs idle packets.

**Test.** `known_bug_an_outbound_cut_shows_in_a_nodes_health_within_two_seconds`, in the simulator's stories.
