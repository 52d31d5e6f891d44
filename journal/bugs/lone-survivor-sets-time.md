# A lone survivor's creeping clock set the time

Report: `fix-clocks/lone-survivor-sets-time`.

**Who found it.** A model tester of the change that made the cluster [keep its time](../kept-time.md).

**How it showed.** Four nodes were down for 150 s while the fifth's clock was slewed by a twelfth. The four took its time, and a hold lapsed 12.4 s early.
The last release passes.

**Cause.** A node followed its wall clock until that jumped or a peer contradicted it. With no peer, nothing did.

**Fix.** A node follows its wall clock for only 62 ms beyond where three clocks last vouched for it. That also covers two survivors that creep together.

**Tests.** In `stories/one_time.rs`, seen to fail without the fix: `members_that_are_left_alone_do_not_follow_their_creeping_clocks`.

**Cost, and what is left.** A node that is alone drifts with its monotonic clock, and the others steer that away when they return. See [the decision](../one-time.md).
