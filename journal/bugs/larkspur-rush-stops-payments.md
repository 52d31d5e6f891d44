# A short rush stopped all payments for good

Reports: `tenant/larkspur-rush-stops-payments` and `tenant/effects-over-capacity-all-cut-off`. Found by the model tester of tenants' code.

## How it showed

With a payment server that answers in 2.5 s, a node finishes 410 charges a second. After 800 checkouts a second for 25 s, and then 100,
no seat was sold again. One run ended with 48,399 cards charged with no seat and no refund, while `roost status` said healthy.

## Cause

The core started every effect that was due, and the driver queued them for 1,024 places. One limit of 10 s covered the wait and the
run. Once the wait passed 7.5 s, each effect was begun, charged its card, and was dropped before its answer. The core heard nothing and
started it again, and those retries alone kept the queue that long. Nothing counted effects that waited, so nothing was refused.

## Fix

The core keeps the places (`tasks/effect_queue.rs`), and logs a run only when it has one. With 8,192 waiting, the node refuses requests that
would add a message or an effect, and says so. [The journal of the effect queue](../effect-queue.md) has the options.

| Each second, on five nodes of one busy machine | Before | After |
|---|---|---|
| Seats sold from 30 s to 50 s of Larkspur's rush | 0 | 402 to 405 |
| Requests to the payment server then | 1,200 to 1,450 | 404 |
| Effects of 4 s finished, at 340 offered and room for 256 | 0 from 40 s on | 256 on average |

Larkspur's backlog was gone 35 s after the rush.

In another run on real processes, 24,000 checkouts came in 13 s. The node took 12,979, refused the rest, and `roost status` called it `overloaded`. Then the bank
was out for 8 s, and the node was killed. 28 s later 10,786 orders were sold, 2,193 were refunded and none was open.

The first guess was that the kill had slowed the bank. That run cannot be repeated, so its shape was played in the simulator, with 9,000 orders and a bank that takes 2.5 s:

| Fault | Refunded |
|---|---|
| The kill alone | 0 |
| An outage of 8 s in which requests fail after 5 ms, with or without the kill | 6,952 |
| The same after 200 ms, with the kill | 6,952 |
| The same after 2.5 s or 3 s, with the kill | 0 |

So the outage is enough, and the kill adds nothing. A charge's four attempts were 1.75 s of backoff apart in all, and quick failures free their places, so the backlog runs through its attempts too.
Each such order is refunded, as promised. It loses a sale, and no money.

A charge now has seven attempts, which are 15.75 s apart in all. If none is answered, its buyer waits 37 s where they waited 14, which is still well within the lock's two minutes.
Starting a second effect for as long as the lock lasts would outlast more, but it would have another key, and could charge again.
`a_sale_outlasts_ten_seconds_in_which_the_bank_fails_each_request_at_once` shows it. The rush itself was not played again.

## Tests

- `roost-node`, `effect_backlogs`: real processes. An effect that waited is begun once, and a full node refuses and says so.
- `roost-sim`, `effect_backlogs`: a rush, a failover with 2,048 waiting, and a bank that returns slow from an outage.

## What failed

- The simulator could never have found this, since the queue was in the driver, which it replaces. That decided where the queue now lives.
- Refusing only the requests that add an effect would refuse nothing in Larkspur. `start` sends a message, and the charge comes two replies later.
- The first outage story counted refunds at the simulated bank, which acts on a request even when it then fails it. So all seemed refunded
  before any order knew. It now reads each order's stage.

## Cost

- While a node is full, every request that would send a message gets 429 there, even one that leads to no effect.
- An effect that waits is written once more, and again every 5 s or more. A place is also held while its run commits. Neither was measured.
- Nothing refuses the timers and messages that lead to effects. Such a backlog drains at full rate, but has no limit.

`known_bug_timers_keep_a_backlog_of_effects_within_twice_its_limit` shows the last. No bound is promised, so twice the limit for requests is the test's own choice.
Its first draft set timers without awaiting the calls, and held on one seed in five, so it now awaits each before any is due.
