# Checking histories without searching

## The problem

A general linearizability checker searches for an order of operations that explains the answers.
One hot object in a real run has millions of operations, and a lost site leaves thousands whose
outcome is unknown, each of which doubles the search. We did not try one.

## What was built

Every answer carries a version, so the system has already told us its order. The checker only has
to see whether that order is a lie: sort by version, compare with real time, and replay against a
model of the class. A log of 300,000 appends, a third of them unknown, checks in about 0.1 s.

Unknown writes are the hard part. Three ways were weighed on paper:

1. **Leave them to the clients**, which retry under a key until they know. That would stop us
   testing writes without keys, and `not_applied`, where the gateway's own logic is.
2. **Keep the set of possible states.** Exact, but a cart with 30 unknown additions has up to 2^30.
3. **Explain lazily** (built). A version that no answered write made is an *unseen turn*. A model
   keeps each fact with the count of unseen turns at which it was last certain. If an answer
   differs from the fact, the count must have risen, and some unknown write that had been sent by
   then must account for the difference. That write is then used up.

The third never raises a false alarm, and gives up a little: the seat map does not use its unknown
writes up, and carts and counts are bounded instead of enumerated.

An unknown delete does not fit that scheme, since it changes every fact at once. The replay runs
until it sticks, then restarts from empty at whichever unseen turn gets furthest, once for each
unknown delete. It costs nothing in a history that has none.

## Naming the promise

A history that cannot be explained says only "not linearizable", which is little help. So the
checker replays it twice more: with `not_applied` writes treated as unknown, and with acknowledged
writes allowed a second time. Whichever makes it pass names the broken promise. The first version
called an early lapse a write applied twice, because a repeated hold explains nearly anything.
Holds are now left out of that replay.

## What went wrong

The first fifty seeds gave nine violations, and all were false. The simulator checked its
history while requests were in flight, and those were not in it. A history must hold every write
that was sent, not every write that ended.
