# Hangs that needed only one ordinary fault

Some of this describes `d0b1fbd1`, whose changes for speed [were not kept](work-that-was-not-kept.md).

| Hang | Cause | What was done |
|---|---|---|
| An address that accepts and says nothing hid a peer's others | Addresses raced only to the end of TCP's handshake | After a second without a greeting, the others are tried beside it. Racing whole handshakes every 250 ms would have opened a second connection to every distant peer. |
| A gateway could not reach an owner in its own site across a cut | Their link had no relays on its list | It has, and the search for silent peers finds one. It still hedges nothing. |
| `roost remove` waited for a lost metro's shards | Only a shard that serves is sure of its members | A running node says itself which shards it is in. If it has forgotten one, its disk is lost to that shard already. Its landmarks go with the fence, since it may be a former member's only witness. |

A dead node cannot say so. To fence it would bring no landmark of the stopped shards, so `remove` now does the rest, and fails after 20 s with the reason.

## Left as they are

- **A joining node waits for a dead founder's time.** A story shows that this ends with the repair, within 20 s, wherever there is a sixth site or a sibling. Only a cluster with four running sites waits on, and there a shard
  could not have been founded either. `roost status` now names the founder.
- **A killed import** holds its objects' work until it is run again. To release it would run timers and messages beside objects that are missing.
  No node can finish it instead, since only the command has the file.
- **A dead node is not fenced while a metro is lost.** No member of the stopped shards answers, so a run in which one had just taken the node as a spare looks like a run in which none had. In the first, a fence could be that shard's third loss, and end it for good.
  The node is replaced in every shard that serves, so the wait costs only that its certificate stays good.

## A second pass

| Hang | What was done |
|---|---|
| An effect ran again, 10 s later, after any change of leader | A node that no longer leads sends the output to whoever does. In the story of a drain, 32 of 100 payments had waited for their timeout, and now none does. Failures are not passed on, since a repeated message would spend two attempts. |
| [Two metros were cut apart](bugs/no-detour-between-cut-metros.md#the-first-seconds-of-the-cut) | Fixed. |
| [Over 16 runaway timers](bugs/runaway-timer-cannot-be-deleted.md) | Fixed. A `World` now counts chains as a node does. |

These are left, by reasoning alone:

- **An effect whose node dies** waits for its timeout. The next leader cannot tell a dead node from one that is cut off and still runs it, and to start it at once would make two runs overlap.
- **A slot of over 10,000 entries stays where it is.** Plain ids have 245,760 slots, so that takes 2.4 billion of them, and a slot that stays in an older wide shard costs one hop. To copy it in pages needs a half-filled slot at the receiver,
  which listings must skip, and which a late page of an abandoned copy must not turn into a circle of pointers. That is more risk to the one record of which ids exist than a hop is worth.
- **`import --only` shuts a large object while its rows move into place.** Otherwise turns, snapshot copies, watches, moves and exports would all have to read through two prefixes.
- **A step of over 200 ms can cost a lease.** Followers cannot tell it from a death, and a longer promise makes every failover as much longer.
- **A write with no key whose try is lost across `accept-time`** may have run. The jump makes the shard forget its attempts, so 503 is the only safe answer. To keep them, and the keys that the jump expires, for 7 s more would mend it. But the shard would then take stamps of any age, and a write could apply long after its caller had given up.
