**Open.** A joining node chooses a founder that keeps crashing.

Found by a model tester of [void shards](../void-shards.md).

**How it shows.** One of six sites was up for 0.3 s and down for 0.2 s, again and again. A new node named it as a founder three times, and had not joined after 90 s.

**Cause.** One answered ping is enough.

**A fix.** We made a founder pass the probation that a spare does, and the story still failed, as [spares do](flapping-spare-starves-repair.md). One fix should serve both.

**Test.** `known_bug_a_joining_node_passes_over_a_founder_that_keeps_crashing`.
