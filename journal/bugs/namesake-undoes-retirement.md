**Open.** A namesake in a variant with the same members undoes a retirement.

Found by a model tester of [returning members](../members-that-no-shape-shows.md), in that fix. d031bd6 reads the rows.

**How it shows.** A tagged enum with no schema drops `note` from `Paid {cents, note}`, and `Refunded {cents, note}` keeps its own. After `roost retire`, one write of a refund makes old paid rows answer 503, even to reads.
Retiring again helps until the next refund. So do 64 sets of clients' map keys that include the name.

**Cause.** The writer knows a member by the names beside it, and not by the tag's value, which nothing tells from any other string.

**Why the fix stays.** The old bug erased data, and this one only makes rows wait. `#[data]` shows the variants.

**Test.** `known_bug_so_does_one_in_a_variant_with_the_same_members`.
