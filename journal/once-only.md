# Applying a write once: attempts, keys and mail

## The problem

Gateways resend and hedge, clients retry, and objects move and fail over in between. One object may
take 100,000 writes a second, so whatever is kept for each write has to be small.

## A gateway's copies

Weighed on paper:

1. **A row for each attempt.** Two more row operations a write, one to add and one to remove, on
   five members, and at full rate a million rows between checkpoints.
2. **A counter for each gateway**, with a floor below which all is settled. No clocks, which we
   liked. But a late copy can reach a shard that the object has since moved to, whose floor for that
   gateway is old. So floors must travel with every object: 960 of them with each cart.
3. **A stamp, and one horizon for the shard** (built). All attempts of a log entry share one row.
   What is forgotten raises the horizon, and one number travels with a move.

The stamp is a wall clock, but only liveness could depend on it, and we removed that too: a shard
that refuses a stamp says what its own time is, and a gateway with no other copy out stamps again.

Refusals are not recorded unless the copy says that it has a twin. That keeps a sold-out hall's
refusals free of commits. In return the gateway may not report an unrecorded refusal while a twin is
still out.

## Clients' keys

A key is a row of its object, so it takes disk but no memory, and moves with the rest. Our clients
reuse a key with a rising sequence number, which overwrites the row: a session is just a key.

Keys expire by the wall clock, and a new leader whose clock is a day ahead would sweep them all at
once. So a leader sweeps only after it has itself watched 15 minutes pass with no step of the clock.

A transient error on a keyed write always says `unknown`. A gateway that sheds a retry cannot know
what became of the first send, through another gateway.

## Messages

The plan was a sequence number for each pair of objects. It fails on deletion: a receiver that is
deleted and reborn expects number one, and a sender that is starts again from it. Keeping the
counters would mean that a deleted cart is never wholly gone.

Instead each pair has one batch under way, and the next leaves when the receiver has handled the
last. The channel already makes each hop happen once, so no counters are needed, and a slow receiver
holds its senders back. The price is 64 KiB for each round trip between one pair.

## A wrong guess

We took orders to move for harmless to repeat, and sent them without attempt ids. But a late hedge
of one order can undo the next, and two orders that each replaced the other's transfer fought
through their retries. The simulator showed it as 40 aborted moves for each 8 that ended. With
attempt ids, and orders that wait their turn, 400 seeds had 1,081 aborts for 3,952 moves.
