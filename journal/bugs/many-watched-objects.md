# Idle watches of many objects stall a node, and cause failovers

**Open.** Covers `stress/many-watched-objects`, found by the model tester of stress.

**How it showed.** One server watched 100,000 idle carts through one node. There were 6 to 8 failovers, and others' writes took up to 2.9 s. As many watches of
100 carts did no harm.

**Cause.** `Subscriptions::flush` reviews and renews all that is due in one step, outside the background budget, and all of a leader's objects fall on one beat.
`renew_stream`, `prove` and the leader's `outflow.rs` walk every object too.

**A fix.** Do the upkeep in slices of the background budget, and prove fresh only what has been walked.

**Test.** `known_bug_the_upkeep_of_idle_watches_is_done_in_short_steps` counts the cause, since the simulator charges no time for this work: with 5,000 objects,
one step sends one peer 1,022 messages. It does not see the other walks, and fewer messages alone would satisfy it, so check a fix on real processes too.
