# Two calls that differed in a repeated member counted as one

**Found by** a model's reading, in [the leads about keys](leads-about-keys.md), and shown on real processes by a model tester of histories.

**How it showed.** `{"a":1,"a":2}` and then `{"a":2,"a":1}` were put under one key. The second got 200, and was not applied.

**Cause.** A call's fingerprint adds its members up, so that their order does not count. Among members of one name it does.

**Fix.** Each later member of a name is hashed with its place among them. Calls with no such member keep their fingerprints, and so do effects, whose keys must never change. It is stored only under wire 7, since 0.3.0 would call a true repeat `key_reused`.
To refuse such calls would have been simpler, but breaks programs that work today.

**Cost.** Each object of a keyed write's arguments is sorted, with no allocation for up to eight members.

**Test.** `the_order_of_a_repeated_member_tells_two_calls_apart`.
