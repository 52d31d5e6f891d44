# Hangs that needed only one ordinary fault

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
