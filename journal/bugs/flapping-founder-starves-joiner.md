# A joining node chose a founder that kept crashing

Found by a model tester of [void shards](../void-shards.md).

**How it showed.** One of six sites was up for 0.3 s and down for 0.2 s, again and again. A new node named it as a founder three times, and had not joined after 90 s.

**Cause.** One answered ping was enough.

**The fix.** A founder must pass the probation that a spare does.

**Test.** `a_joining_node_passes_over_a_founder_that_keeps_crashing`.
