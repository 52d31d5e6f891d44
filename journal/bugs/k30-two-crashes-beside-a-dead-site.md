**Open.** Two crashes beside a dead site stop a shard until an operator acts.

Covers K30. Listed by a model's reading, and in the manual's limits.

**How it shows.** Both members restart at once with all their data, and the shard still waits for the fifth.

**Cause.** Only two members are confirmed, and a recovery needs all five.

**A fix.** There is no safe one while two old disks are allowed for. Call the members that stayed up A and B, those that crashed C and D, and the dead one E. Compare two histories:

1. A and B are cut off for a moment, in which nothing is written. E dies, and C and D crash and return intact.
2. In that moment C, D and E commit a write. E dies, and C and D return with copies of their disks from just before it.

The four that run have the same memory and the same disks in both, so they must act alike. The second has only two bad disks, and its write is acknowledged and on E alone. Serving would lose it, so they must wait in the first too. The moment need only be as long as one commit, if E led.

A [clean stop](../clean-stops.md) escapes this because A and B witness it. A crash has no witness. Only a fact from outside can tell the histories apart: an operator's `declare-lost`, or a counter in hardware that cannot be rolled back. So the test records a cost of the promise about bad disks, and a change that makes it hold is more likely a loss of safety than a fix.

**Test.** `known_bug_two_crashes_beside_a_dead_site_need_no_operator`, in the simulator's stories.

## A second model's verdict

**It holds if the two machines rebooted, and not otherwise.** Both points are by reasoning, and nothing was built.

- A process that crashes leaves its machine's memory. A mark there of the last sync, outside the folder, would show that the disk has not gone back, and a lost mark only means today's wait. It would also have to keep the last vote, and be raised before each acknowledgement.
- If A led, and C is back before its promise to A has ended, no other leader can have been elected, so history 2 is ruled out. But that rests acknowledged writes on clocks, which a hidden pause defeats. It is no safe fix.
