**Open.** A pause that stops all of a machine's clocks gives stale reads.

Covers K9 and `time-leads/k9-hidden-pause`. Listed in the manual, and shown by the model tester of time leads.

**How it shows.** An owner was stopped for 5 s, with that time hidden from its clocks and its packets dropped. In 10 pauses of 10 its first owner reads and snapshots gave the old value, over 4 s after the new one was acknowledged. With the packets only queued, 0 of 10 did.

**Cause.** Leases and proofs of freshness run on the monotonic clock. A pause is noticed only by a jump of the wall clock or by a peer's message, and after lost packets TCP's backoff lets a client's read come first. Watches and holders rest on the same proofs (read, not run).

**A fix.** None has been tried. An owner read can be confirmed by a round of heartbeats that is sent after it arrives, which costs each read a round trip to two followers. Timing a lease from the reply would give stale reads. For snapshots nothing local can work: a node with stopped clocks and no packet is in the very state of one that was never paused. So it must hear a peer after each read arrives, and that peer may have been paused with it. The simulator checks no lease of a node after `hide_pause`, so that a fix may leave the lease wrong and the answers right.

**Tests.** `known_bug_an_owner_read_is_current_after_a_pause_that_no_clock_shows`, `known_bug_a_snapshot_is_at_most_two_seconds_stale_after_a_pause_that_no_clock_shows`, in the simulator's stories.
