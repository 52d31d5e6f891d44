# What a crowd costs

## The problem

Five one-thread nodes share a core. Browsers hold seats and join one queue at four times the capacity, over HTTP/1.1, and a hundred payers a second start checkouts.
In 0.5.0 useful answers fell to 19% of the capacity, and 54% of payers got in within 1 s. The aims are a half, and all.

**All figures here are from dev builds on a machine with a load of 60 to 300.** One core's speed changed fivefold within minutes. So builds ran side by side and swapped cores, and answers are counted for each second of the nodes' processor time.

## Where the time goes

A profile of 0.5.0's release build was flat, with 43% in the kernel. Nodes that did little but refuse took 38 µs for each call, on 20,000 connections whose state is never in the cache.
All five threads are then always ready to run, so the owner gets a fifth of the core, and refuses its own browsers with most of that. Its answers wait in the run queue behind the crowd, and come too late to count.

| Option | |
|---|---|
| Hold refusals back, so that each connection brings fewer calls | Not built. Refusals would take seconds, a proxy would open more connections, and a client's own queue would make its answers late |
| Answer from a stored refusal, before the token is read | Not built. A rank needs the token, and a refusal has the request's own CORS and echo headers |
| **Leave hyper once a connection has been refused** | Chosen. `plain_calls.rs` gives small whole calls to the same handler, and anything else back to hyper. A node that refuses nothing never uses it |

After that, at 16,000 calls a second:

| | Share of the nodes' threads |
|---|---|
| The kernel: sending, receiving and polling | 39% |
| The driver's rounds, and turns | 18% and 4% |
| Checking a call and wording its refusal | 9% |
| Parsing | 2% |
| hyper | 1.4% |

The rest was spread thinly, or could not be unwound. So about three quarters of a refusal are now the kernel's, and little is left to gain.

## Figures

The capacity was about 4,000 at its best. Six runs each, at 16,000 calls a second on 10,000 connections:

| | Answers within 1 s, for each second of processor time | % of payers in within 1 s |
|---|---|---|
| Before | 990 · 1,150 · 1,160 · 1,390 · 1,550 · 1,770 | 74 to 87 |
| Without hyper, and with [payers' own passing places](bugs/stuck-calls-shut-out-neighbours.md) | 1,160 · 1,260 · 2,130 · 2,250 · 2,560 · 3,940 | 96 to 100 |
| That, with the same hour's other fixes | 710 · 1,110 · 1,160 · 1,780 · 2,060 · 2,130 | 93 to 100 |

Those two changes were not timed apart. In the last row a second node ran fewer turns, so the two hot objects seem to have been parted later. [See below](#starved-nodes-part-hot-objects-later).

At 10,000 calls a second the last row's build answered 650 to 3,930, and the first 490 to 4,240, which was more at the median.
In a slower spell, at 20,000, the last row's build answered 120 to 900 and the first 130 to 1,380. Of payers, 83 to 89% got in within 1 s, against 42 to 87%.
In those runs every call was answered from the fourth second after the flood on, and 80 to 100% in the third.

**So half of the capacity is met in some runs at four times, and not at five.** Once refusing fills the core, only a proxy or more cores help.

## Starved nodes part hot objects later

Builds from before and after [the new rules for hot objects](hot-objects-stay-apart.md) ran side by side, at 12,000 calls a second. The later one has an hour's other changes too.
Other work took up to 43% of the nodes' core, and the runs that lost least answered most. So the last column has only those that lost under 18%.

| | Runs | Parted for load | After | Useful answers for each second of processor time | In the least starved runs |
|---|---|---|---|---|---|
| Before | 10 | 7 | 0 to 8 s, and three by about 2 s | 0 to 1,630, median 400 | 780 · 1,510 · 1,630 |
| After | 10 | 4 | 2 to 6 s | 0 to 830, median 260 | 430 · 670 · 760 · 830 |
| After, parted by hand beforehand | 6 | | | 20 to 1,210, median 160 | 970 · 1,210 |

So the objects seem to part later, and that may cost a third or more. The runs are too few and too noisy to prove either.

The likely cause was found by reading. An object moves only while its smoothed heat is a tenth of a thread, and goes to another site only once its shard has been behind for 0.7 s.
By then a starved thread does little but refuse, so its objects no longer look hot. The old rule needed only single samples, 0.1 s apart.
Letting an overloaded shard give away its warmest object, whatever its heat, is worth a trial on a quiet machine.

## Nodes with client threads

Five nodes with threads for eight cores shared one, and got 40,000 calls a second over WebSocket. They serve 2,000 to 3,000 there. Payers were refused in half of the runs, [by a false forecast](bugs/crowd-gets-payers-refused.md).

The owner also shed more calls than it served. Its windows were lifted about 45 times a run while their held calls were being shed, since a starved thread gets its work in bursts and often runs dry.
The commit "Try three remedies for a flood at a starved owner, by variables" has the code of these:

| | Runs | Useful answers a second | Thousands shed by the first owner's node | Runs with payers refused |
|---|---|---|---|---|
| As it is | 7 | 1,220 to 3,030 | 46 to 69 | 1 |
| A window stays while its held calls are shed | 3 | 1,420 to 2,710 | 38 to 48 | 2 |
| A window shrinks at each refusal by the owner | 3 | 1,220 to 1,820 | 53 to 72 | 1 |
| Both | 3 | 1,310 to 2,000 | 35 to 51 | 3 |
| A message that a pause made slow earns calls less time | 4 | 1,060 to 2,840 | 54 to 81 | 3 |

None was kept. With the first, a larger share of the answers came within 1 s, so it is worth a trial on a quiet machine.
