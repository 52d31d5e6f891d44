# Registrars that outlast a metro

With one of five metros down, 22% of new plain ids failed everywhere, and if it held the ledger, nothing could be changed. A registrar was an ordinary shard, with all five members in one metro.

## Options

| Option | Verdict |
|---|---|
| Spread some existing shards over metros | No. Their objects would commit across an ocean. |
| Let another shard take over a dead one's slots | No. Only a registrar knows which ids exist, so a second one could give an id a second owner. |
| **Extra shards with two members in a metro at most, which hold only slots and Roost's own objects** | Chosen. Slots already move by the channel, so no new handover was needed. |

The map has no metros, and clustering sites into them chains across Europe. I first thought that the promise needs only that no three members are all close to each other. But on `rough-240` that took both ends of New York, 200 km apart and poorly peered, and its middle. So a site is passed over if any member would then have two others close to it. The figures below are from before that change. The founders are written into the change, since "close" uses trigonometry, which need not round alike on all machines.

## What a first write costs

The simulator's `first_writes`, in ms, with 960 ids, or 240 on the largest world:

| | Ordinary p50, p90, p99 | Wide |
|---|---|---|
| `world-30` | 130, 154, 155 | 194, 224, 244 |
| `rough-30` | 105, 155, 253 | 83, 149, 158 |
| `rough-240` | 107, 156, 189 | 101, 160, 166 |

The guess was that every world would pay. But anchors go only to the half of the sites where the way there and the commit are shortest, which drops the lone sites that made the old tail. By round trips alone, anchors in every site would give a median of 205 on `world-30`, 106 on `rough-30` and 126 on `rough-240`. A smaller share than half would be quicker still, and would put more load on the busiest metros. It was not tried.

A second write that follows at once was usually unchanged, but not always: its p99 on `world-30` went from 5.6 to 76 ms, and its p90 on `rough-240` from 4.0 to 8.5. The guess was a reply that reaches its caller before the object reaches its new shard. That was wrong. A second model listed the slow ones: 16 of 480, each from the very node that led the id's registrar, and each as long as one more wide commit. A call for a shard that its own gateway leads took a short cut past the step that notes whether the caller's site commits. An ordinary registrar there keeps the object, so it had never mattered. A wide one sends it off, and so had to probe first. Calls for wide shards now take the usual way, and a story holds every second write under 10 ms.

One run each of the simulated rough on-sale, 12 s at 4,000 requests/s, without and with:

| | Near writes' p99 | Over 10 ms | Packets a write |
|---|---|---|---|
| `world-30` | 7.31, 7.36 | 0.23%, 0.27% | 28.9, 30.3 |
| `rough-30` | 9.19, 9.40 | 0.52%, 0.66% | 29.5, 30.1 |

## Time

Members of a shard go by each other's time, so one shard across metros would carry a wrong time to all. Wide shards are therefore left out of a node's fellows. That is not enough: a leader in the wrong metro would ring the timers of any object that is in the shard. Each of the two has a planted bug, which a story catches.

The first design for the second problem dropped a wide shard's messages between members whose times are foreign, as if their link were cut. It was four lines, and safe. But 4 of 500 random seeds then hung. A recovery needs all five members, so one wrong metro kept the shard down after a power cut, and a restarted member there was never confirmed. Now consensus ignores time, and only serving depends on it: a leader serves if three voters share its time, and otherwise hands over to one of those. If all are heard and no three agree, the earliest time leads.

A leader that already serves when an operator accepts a wrong jump in its metro does ring those timers, as that metro's own shards do.

## Getting there

A founding can wait for a dead founder, so a late wide shard is added empty, and enlisted by its own leader once it serves. Slots used to move only when used, but an unused slot is just where the next new id falls. So each shard sweeps its slots, the 245,760 that have no row included. At one slot for each probe that would take many minutes, so they go in batches while the target keeps answering. Fifteen simulated sites take 15 s.

At first each moved slot left a row at both ends. In a cluster of six nodes that was some 400,000 small spaces on each, and an emptied disk then took over 15 s to fill in the simulator. That failed 2 of the first 10 seeds of the story that widens under faults. The guess that the simulator had scaled the copier down was wrong: copies went on steadily at their real pace, which charges 256 bytes for each space. The story was loosened to allow its 15 s for each next member. Its second reader, a model, put the limit back and changed the system:

| Option | Verdict |
|---|---|
| One record for all that a shard founded and has no row of | No. The receiver cannot tell those from the slots that went elsewhere earlier, or that stay. |
| **One record for each group, which lists the slots that have never had a row** | Chosen. Both ends keep one row for each of 1,024 groups, and a slot's own header overrides it. |

A slot that has been used still moves alone and leaves its two rows, so the cost now grows with the ids that a cluster has had, up to the old one.

The last slots came very slowly: 1% took 20 s on real nodes, and in one story 1,859 were left after 90 s. The channel allowed 100 ms for the receiver's commit, which is plenty in a metro. So every record for a wide shard with a longer commit timed out and was sent twice, the shard counted as stalled, and the sweep dropped its queue and rested. The timeout now includes the round trip to a wide shard's farthest founder.

## What a second model found on real processes

It upgraded clusters of 9 and 15 nodes in three metros from 0.2.0, under a recorded load that created, deleted and re-created plain ids, with kills while the slots moved. Then it killed and cut off each metro, put one two hours ahead, and restored whole and partial exports. It found no loss and no wrong answer, but two ways in which a lost metro still stopped the others:

- Only the ledger was brought into a wide shard. A cluster that had deployed before it gained its third metro kept its secrets and its releases' files in one metro, and every release shares the engine's file. With that metro down, `roost deploy` and `roost secret` failed. All of Roost's own objects are now brought in.
- A command used the first node that answered, and then tried the nodes in order. If the operator could still reach a metro that was cut off, five such tries used up its 30 s. It now asks a wide shard's members at once if the first node cannot read the ledger.

## Growing

At first their number was fixed, so a cluster that grew from 15 sites to 240 registered every plain id in seven shards.

| Option | Verdict |
|---|---|
| Found 256 from the start | No. A small cluster would pay for their heartbeats, and their anchors would be its first few nodes for good. |
| One more for every second node, by a jump hash | No. Each takes slots from all the others, and finding a registrar would take a hash for each shard. |
| **Double them when there are four nodes for each** | Chosen. A group's shard is its number modulo their count, or modulo half of that while the new shard is not enlisted. So each old shard gives half of its slots to one new one. |

Only that was built. It needs no new message or change of the map, since slots already moved by the channel. A wide shard now sweeps as any other does, and can pass on a group's unused slots in one record.
Two nodes may propose the same step, which would now pass for a doubling, so a plan is refused if one of its anchors has a wide shard.

## Left open

- A slot of over 10,000 entries stays where it is. So does, until it is used, the empty slot of ids that end in `@` and a name that is no site's.
- Nearest-first choice can make one node a follower in many wide shards.
