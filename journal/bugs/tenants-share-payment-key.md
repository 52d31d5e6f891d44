# Two tenants' orders share one payment key, so one buyer pays nothing

The model tester of the restore fixes found it, on real processes of 9046093. It came with 1f4eec2, and needs no restore or fault.

**How it showed.** Two tenants each had a hall `gig` that d031bd6 had made. After `finish-upgrade` each one's `ann` bought seat 1 as `ann~1`, with her own card. Both
charges went out under one `Idempotency-Key` and reference, and the payment server, which a node's tenants share, replayed its first answer: 2 seats sold, 1 charge.
It held with halls made after the upgrade, and on d031bd6.

**Cause.** The reference was a hash of the hall's id, time of creation and count of restores, and the order's id, seats and uses. Nothing in it named the tenant or the
cluster, and an older hall's time was 0 for good. `Charge::key` then put that hash in place of the effect's unique key.

**Fix.** A charge goes out under its effect's key again. A reference is made from `Turn::unique_name`, which comes from the owner's incarnation, the object's whole key and
its version. The hall takes such a name when it is made, when it first changes a seat without one, and after each restore. An order's own reference, which is what it
pays under before `finish-upgrade`, has one too, in place of a time and a version that two tenants could share.

**What did not do.** Giving an older hall the time of its first payment: two tenants can share a millisecond. Adding the unique part to the time and version: each locked
seat stores the reference, so by estimate the largest order would have fallen by a tenth. The name is 16 characters, where those were 15 or more.

**Cost.** Each change of seats reads two more rows. Not measured. Names have 64 bits.

**Tests.** In `stories/repeated_effects.rs`: `orders_of_two_tenants_pay_under_references_of_their_own` and `orders_in_two_copies_of_a_hall_pay_under_references_of_their_own`.
