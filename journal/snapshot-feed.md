# Copies follow versions, and are pushed to

**Problem.** Any node must answer reads of a busy object in under a millisecond and at most 2 s stale,
watchers must see a change within 250 ms beyond the path, and the owner must not pay for each site.

**A version is the only position.** The plan was to bind each proof to a term, a move number and a place
in the feed. But only committed state is ever sent, and an object's version already names one
committed state across moves, failovers and deletes. So an update is true whoever sends it and however
late, a copy may take updates from two relays at once, and changing relay or owner needs no handshake.

**Push, not pull.** With a long poll, a change just after an answer waits for the next question, up to a
whole round trip. That is over 250 ms between some continents. So the source pushes, and a renewal
every 400 ms carries the stamp for the next proof and reports any gap.

**The feed is never needed.** A read that cannot be answered goes to the owner, and a watch without a copy
polls the owner. That one fallback covers filling, confinement, objects too large to copy and
failover, each of which would otherwise need its own protocol.

**Size is not known in advance.** Keeping each object's size would cost a read of the old row in each
write. The subscriber states a budget from its read rate instead, and the source stops paging there.
The subscriber then drops the part that it has, and waits until the budget has doubled.

## What was wrong at first

**Forwarding a read that is ahead of the copy.** It looked plainly right, and passed every simulated story.
In the first run of `roost bench far-reads` the median overseas read took 71.6 ms. The owner's answer
raises the session's version beyond the copy, which is up to 50 ms behind, so the next read is
forwarded too, and so on for as long as the object is busy. Such a read now waits for the next push if
the owner is far. The same run then gave a median of 0.35 ms (both on a loaded machine).

**A relay kept confinement to itself.** It dropped its own copy and told its subscribers only that it
had none, so they held the rows for ten more seconds. The story about confined objects caught it.

## Known cost

A new owner has no history of changes. After a move or failover, a copy that missed any write fills
again from the start.

## A harsher simulation

Random stories use small objects, which fit one page. So once, with pages of two rows, a history of
0.6 s, and mostly snapshot reads and watches, 800 seeds were run: 4.8 million requests and 146,000 watch
events under faults, with none wrong.
