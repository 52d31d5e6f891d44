# A hall that was put back trusted its old data about the present

A model tester found two faults in Larkspur after `roost import --only`, before any release had that.

## No hold lapsed again

With `--timers now`, on real processes, a new hold of 0.5 s still kept its seat after 3 s. The file's data said that the timer was set for a time in the past. That timer had rung, and a hall sets another only for an earlier time.

A due timer runs before any call, so a call that finds the time overdue now sets the timer again. A message does not: it can rightly run just before a due timer, and would put that off.
Setting the timer at every hold would need no such reasoning, but adds writes to the hall's hottest call. A queue stores no time for its timer, so the manual says how to start that again.

## A sold seat lost its charge

This was found by reading, and a story confirmed it. In a cluster that had once been restored, a hall was put back, and the operator sold a forgotten seat to its buyer again with `buy`. The order's id was then used again.
It found the seat taken, and refunded the references that the hall derived for its earlier life, among them the one that had paid for the seat.

The ledger had a record of that charge, but only audits asked it. An order that gets no seats now asks it too, which costs one round trip in a restored hall. An order that does get the seats still refunds the earlier charge, since it pays for them anew.

**Tests.** `holds_still_lapse_in_a_hall_that_is_put_back_without_its_timers` and `an_order_that_gets_no_seats_refunds_no_sale_that_its_hall_forgot_in_a_put_back`.
