# An effect's output was dropped when its shard changed leader

This was a known issue. A model found it when a test on real nodes failed after a failover.

- **How it showed.** An effect that had succeeded ran again, but only after its whole timeout, which may be 15 minutes. Its callback waited as long.
- **Cause.** The node that ran it gave the result only to a leader of its own.
- **Fix.** That node now sends the output to whoever leads. The effect's key is checked there, so a repeat or a late copy does nothing. A failure is not sent, since a repeat of it would use up two attempts. It needs wire 7.
  A second check for a full entry, which could never be true, is gone.
- **Left.** The message is sent once. If it is lost, or the output was behind an export's barrier or in an entry that never committed, the effect waits for its timeout as before.
- **Tests.** The story `the_next_leader_gets_the_outputs_of_the_last_ones_effects`. On real nodes, `an_effect_gets_more_time_or_less_if_it_says_so` again checks that a long effect's callback runs.
