# Changing the cluster while it serves

## The problem

Every node needs the list of sites, nodes and shards, and nothing on the request or failover path may be
central. Two things made it harder than a replicated list:

- Node, site and shard ids are positions in the map. A node that hears an id before its map has it would
  index past the end.
- `declare-lost` is needed exactly when shards cannot commit, and the shard that holds the list may be one
  of them.

## Options

These were weighed on paper; only the last was built.

| Option | Why not |
|---|---|
| The whole map as one object's state, polled by every node | The 240-site map is about half a megabyte, rewritten by each change. Polling is work for 960 idle nodes, and leaves a window in which an unknown id can arrive. |
| The same, watched through snapshot copies | No hot spot, but the same window, and a feed to keep fresh for ever. |
| A log of amendments in one object, carried by the links | Chosen. |

## What was built

A *charter* is the founding state, an ordered list of amendments, and a set of lost nodes.

- Amendments are ordered by one ordinary object, the ledger, with a compare-and-append. Only the node that
  proposes one calls it, and the command then tells each node directly. At first it asked each node to read the
  ledger, which had all 240 open a link to one place; `roost tenant set` took 6.5 s that way, on a loaded machine.
- Each link remembers the edition that its peer has, and sends what is missing **before** its next batch. So
  no message can outrun the map that explains it, and an idle cluster sends nothing.
- Lost nodes are a set that only grows, outside the ledger. No amendment's effect depends on who is fenced, so
  the two commute, and a test applies them in both orders. That is also why fencing does not take a node out
  of routing: `roost remove` does, once the ledger serves again.

A new node is added in two steps. Its shards exist at once, but it enlists itself only when they serve. In one
step, a share of all ids would have had a registrar that was not running yet.

Shards never end. A removed node's shards get a new anchor and repair carries them there, which needed no new
mechanism. The cost is that they linger, with nothing new sent to them.

An added site takes each group of plain ids with probability 1/n, by a hash of the group and the site's number,
so no id moves between two old sites. With an eleventh site the test allows 300 to 650 of 5,000 ids to move.

## Join tokens

The authority's key stays off the nodes; otherwise a removed node could sign itself a new identity. So nothing in
the cluster can sign for a newcomer. A token that simply held the node's key would be valid for two years.
Instead the operator's command seals the identity under the token's secret and leaves it in the ledger, which
gives it out once.

## What real use found

- **A node that was added and never started blocked everything else.** Its shards cannot be founded without it,
  so its four neighbours counted as unconfirmed, `/healthz` failed on them, and `roost remove` waited for ever.
  Following the deployment guide on separate machines showed it; every test had started the node at once. Such
  shards now count for nothing until their node is enlisted, and `remove` fences a no-show first.
- **Founders were chosen among lost nodes.** The simulator found it (seed 626). Since no change may depend on
  who is fenced, the proposer now writes the absent nodes into the change itself.
- **Fencing a removed node while it ran left its clients waiting**, up to 2.1 s in `scripts/drills resize`. The
  command now drains and stops it first; the same drill's slowest request then took 160 ms.
- **"Leads nothing" was not enough for a drain.** In `scripts/drills restart`, near requests were fine and far
  ones waited up to 1.9 s, because distant gateways still aimed at the node, which stopped within 50 ms of its
  handover. A drained node now says farewell to its peers and waits for them. The slowest request fell to 196 ms.
- **What was left were snapshot reads from overseas**, at 201 to 205 ms in three runs at 20,000 requests/s on a quiet
  machine, against about 92 ms in calm. One that is ahead of its copy waits for the next push, which a restart can
  delay, and only then goes to the owner. The wait allowed half a round trip that news of the version had already
  spent. Without that, three runs at 10,000 requests/s gave 161, 167 and 182 ms, where one before gave 207 ms.

Except where said, the drills ran at 4,000 requests/s, on a busy machine.

## What is left

- The list of amendments is never compacted. Measurement only amends for a change of over 25% and 0.5 ms, to keep
  noise out of it.
