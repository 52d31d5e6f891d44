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

## What the chaos test found

`each_charge_ends_in_one_sale_or_one_refund` runs about 170 orders on ten real nodes while two are
killed, one loses its disk, the seat map moves, its owner is paused and the ocean is cut. Half of the
payment server's requests meet a fault.

It failed at once, with an order that was sold and never charged. The fault was in the HTTP client,
not in the state machine. Connections were pooled, and HTTP/1.1 matches answers to requests only by
their order, so a server that answered one charge twice approved the next one too. Each request now
has its own connection. Having the server echo the key would keep the pool, but asks more of every
payment server, to save one handshake for each order.

After that, seeds 1 to 3 matched 147, 133 and 146 charges to 95, 82 and 92 sales, and the rest to
refunds. Seeds 4 to 8 matched too, but one of them took 108 s where the others took 35 to 46. The
likely cause, from the arithmetic and not from a trace, is a refund that failed many times in a row:
with ten attempts the doubling wait reaches a minute. A refund now starts afresh after six.

## Left open

Admission is checked at checkout, not at `hold`, because the queue and the seat map are two objects
and a hold must stay one local turn. A user who skips the queue can hold seats, ten minutes at a time,
but cannot buy them. At first that could be the whole hall, so a user now gets ten. The seat map keeps one row
for each user and checks it at their next hold, which leaves lapses, sales and servers' holds as cheap as they were.
