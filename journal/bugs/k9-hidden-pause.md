**Open** for snapshots, and fixed for owner reads. A pause that stops all of a machine's clocks gives stale reads.

Covers K9 and `time-leads/k9-hidden-pause`. Listed in the manual, and shown by the model tester of time leads.

**How it showed.** An owner was stopped for 5 s, with that time hidden from its clocks and its packets dropped. In 10 pauses of 10 its first owner reads and snapshots gave the old value, over 4 s after the new one was acknowledged. With the packets only queued, 0 of 10 did.

**Cause.** Leases and proofs of freshness run on the monotonic clock. A pause is noticed only by a jump of the wall clock or by a peer's message, and after lost packets TCP's backoff lets a client's read come first.

**The fix.** An answer that logs nothing waits for a [roll call](../roll-calls.md), and so do the operator's listings. The script now gives 0 stale owner reads in 5 pauses. It still exits 1, for snapshots.

**Why snapshots stay.** Run A: the node is paused for 5 s with its clocks, its packets are lost, and a read arrives. Run B: there is no pause, and the read arrives. The node's memory, clocks and inputs are the same in both,
so if it answers from its copy in B, it does in A. Only a round trip after each read arrives tells them apart, and answering with none is what a snapshot read is for. We built that round trip, and [measured it](../roll-calls.md#snapshots).

**Tests.** `roll_calls.rs` in the simulator's stories, and `known_bug_a_snapshot_is_at_most_two_seconds_stale_after_a_pause_that_no_clock_shows`.
