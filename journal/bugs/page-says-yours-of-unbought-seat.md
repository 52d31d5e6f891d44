# The shop's page said "They're yours" of a seat that it never ordered

Found by the second model tester of the clients, in Chromium, at 22628a9. It came with the fix of [page-says-nothing-was-charged](page-says-nothing-was-charged.md); d031bd6 kept no order.

**How it showed.** A TCP proxy dropped the buyer's link for 33 s, just after the order for seat 0 had passed. The page said "Something went wrong: unanswered", and when the link was back the seat
turned "bought". The buyer picked seat 1, clicked "Buy 1 for $45.00", and read "They're yours. Enjoy the show!". There was one charge, and only seat 0 was sold. Seat 1 lapsed two minutes later.
With an outage of 5 s, which is within a call's 30 s, both seats were sold. The objects were right throughout.

**Cause.** When `start` ended with an unknown outcome, the order stayed in the tab's storage and nothing followed it. The button preferred that order to the holds but named no seat, so the click
repeated the old order and showed its ending.

**Fix.** The page repeats `start` for as long as its errors are retryable, and says that it waits for news. Nothing else can be picked or bought meanwhile. Any other error that is no refusal, such as
a proxy's 403, leaves the order in doubt, and the button then reads "Go on with your order for A1". The good news names its seats too.

**The same mistake.** A `hold` that got no answer may have applied, and the next click was then told "A1 is taken." of the buyer's own seat. That click now asks the hall who has the seat.
The doubt is not stored, so after a reload such a seat still shows as another's until it lapses.

**Not taken.** Dropping the order once the cart shows its seats: a failed order never reaches the cart. Repeating a hold under one key: if only the repeat applies, the page cannot tell when the hold ends.

**Tests.** `apps/larkspur/web/test/orders.test.ts`, in Chromium. They lose the answer and move the page's clock past the call's 30 s, so as not to wait for it.

**Cost.** A buyer whose link is down cannot pick seats until the order is settled. They could not have held any.
