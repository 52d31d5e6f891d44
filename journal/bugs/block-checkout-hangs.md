# An order for a large block stayed `reserving` until its hold lapsed

Found by the second model tester of the clients, at 22628a9 and d031bd6. It needs no fault, and lost no money.

**How it showed.** A server held 25,000 seats in one call and started their checkout. After 15 s the order was still `reserving`, and `roost failed list` had its `lock` as crashed, after 6 tries: "a turn may write at most
4194304 bytes". Once the hold had lapsed the order said `not_held`. An order of 15,000 seats was sold.

**Cause.** A lock writes more for each seat than a hold: the order's reference, and two rows of lapses. `start` set no limit, and a message that is too large is kept for another try, so its callback hears nothing.

**Fix.** `start` works out a bound on what the lock will write, from the claim's real size and the chart's pages, and refuses with `too_many_seats` if that is over a turn's limit. The seats stay held. Selling and unlocking write less.

**Not taken.** A fixed limit. To be safe for the longest ids it would be about 3,000, and refuse orders that work today.

**Tests.** `apps/larkspur/tests/shop/blocks.rs`. One searches for the largest order that is accepted, with short and long names and with adjacent and scattered seats, and requires that it is sold. So it fails if a lock outgrows the bound.

**Cost.** The bound has slack, so orders a little under the true limit are refused too.
