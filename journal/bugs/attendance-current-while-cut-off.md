# An attendance at a cut-off gateway was called current for 13 s

Found by a model tester of the clients. Watches at that gateway stalled within 5 s, and the manual promised the same of presence.

**Cause.** A node renewed its visitors' lease every 5 s, doubted it after 10 s, and looked only when a renewal had ended.

**A first fix** stalled by the clock, still after 10 s, and weakened the manual. We feared that with a sooner stall, visitors would leave in a slow failover: a client gives a stalled visit up, and its exit could reach the object before its new entry.

**Fix.** A node renews every 2 s, and a visit is current for 4.75 s after a renewal was asked for. A visit that ends while it is stalled stays for 10 s, so the new entry comes first. Renewals no longer count as demand, or idle visitors would now draw an object 2.5 times as hard.
A read between renewals would write less. But nodes of 0.3.0 have no cheap one that is no demand.

**Cost.** 2.5 times the writes for each object and node with visitors. A visitor who really leaves while stalled is counted for 9 s longer.

**Test.** `an_attendance_is_not_current_once_its_gateway_has_been_cut_off_for_five_seconds`, which failed before. That the longer stay keeps a visitor through an outage is only reasoned.
