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

A second write that follows at once is usually unchanged, but not always: its p99 on `world-30` went from 5.6 to 76 ms, and its p90 on `rough-240` from 4.0 to 8.5. The likely cause is a reply that reaches its caller before the object reaches its new shard. It was not traced.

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

Each moved slot leaves a row at both ends. In a cluster of six nodes that is some 400,000 small spaces on each, and an emptied disk then took over 15 s to fill in the simulator. That failed 2 of the first 10 seeds of the story that widens under faults. The guess that the simulator had scaled the copier down was wrong: copies went on steadily at their real pace, which charges 256 bytes for each space. The story now allows its 15 s for each next member, and the slower rebuild is a known issue. A cluster that is founded wide has no such rows.

## Left open

- The number of wide shards is fixed when they are added.
- A slot of over 10,000 entries stays where it is. So does, until it is used, the empty slot of ids that end in `@` and a name that is no site's.
- Nearest-first choice can make one node a follower in many wide shards.
