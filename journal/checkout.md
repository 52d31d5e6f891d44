# Checkout without a transaction

## Problem

A purchase spans an order, a seat map and a payment server that can time out after it has charged.
Each charge must end in exactly one sale or one refund.

## Choices

- **An object for each order, not state in the seat map.** The seat map is the hottest object of a
  sale. It sees two short turns for each order, and the retries of a slow payment server land on
  objects near their buyers.
- **The seat map alone decides.** The order never reasons from its own clock about whether its lock
  still stands. It asks to sell, and refunds if that is refused.
- **A lock names its order, not its buyer.** Otherwise a late payment could take seats that the same
  buyer had held again for a second order, and that order would be charged and then refunded in its
  place. `late_payment_is_refunded_and_leaves_the_next_order_alone` holds this.
- **Giving up on a charge means refunding it.** No answer is not the same as no charge. The refund can
  overtake the charge, so the payment server must decline a reference that has been refunded. No
  client can close that gap by itself.
- **Refunds never give up.** When the effect fails for good, the order starts another.
- **No "pretend payments" setting.** It would hand out free tickets wherever it was left on. A server
  may give seats away by naming no card, a user may not, and under `roost dev` everyone is a server.

## Left open

Admission is checked at checkout, not at `hold`, because the queue and the seat map are two objects
and a hold must stay one local turn. A user who skips the queue can hold seats, ten minutes at a time,
but cannot buy them.
