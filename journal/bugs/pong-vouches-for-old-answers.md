# Pongs and heartbeats vouched for old answers

Found by a test that failed now and then in CI. Two model testers repeated it on real processes, and the one who reviewed the code's assumptions traced it and found a second way.

**How it showed.**

1. After a pause of 6 s, in 6 pauses of 50, a pong came ahead of every stall, and a new watch began with the 6 s old answer.
2. With no fault, 12,000 watches on a link of 50 Mbit/s stayed `current` while their updates were 15 s behind.

**Causes.** The driver told the watches that the core had spoken up to the time of the keeper's open job. The first round after a pause made a new job, and so ended the silence, though that job was yet to bring the stalls.
And an ordinary pong was queued among the calls' answers, which pass updates.

**Fixes that had failed.** [The last one](old-watch-answer-after-a-pause.md) put the first pong after a silence behind the watches. That held, but the watches had not been told yet. The testers' first guesses, the order of polling and Tokio's budget, were wrong.

**Fix.** [Watches carry the end of their proof](../watches-carry-proofs.md), and every pong waits for a look at each watch. That entry has the costs.

Two smaller gaps were found by reading, and closed with it. A new watch's allowance for its first answer counted as a proof, which could add 1.75 s. And a pong vouched for a resumed watch that had yet to start.

**Tests.** The story `no_old_answer_is_current_whichever_thread_of_the_gateway_is_held_up` holds the keeper, the watches' thread and the whole node in turn, at an owner, a holder and the nodes that it feeds.
On real processes: `a_pong_passes_no_update_that_waits_for_room_in_its_socket`, `a_pong_after_a_pause_does_not_vouch_for_an_old_answer` and `a_heartbeat_after_a_pause_does_not_vouch_for_an_old_answer`.
