# A backup that follows the logs

## The problem

An export was the only way back. An account that was emptied by mistake could return only to the last export, which lost a good deposit. A lost metro lost all that it had written since.

## Where to cut

An export's cut needs a barrier, which holds up writes. A backup needs a cut at every moment, for nothing.

| Option | Verdict |
|---|---|
| A far replica that does not vote | No history, and a sixth copy of everything |
| Raise the export's epoch every second | Each raise pins a view on every member, and overtakes real exports |
| No change on the wire: the reader rolls shards back until the channels' numbers agree | A large object's chunks go beside the channel, and one slow shard can drag the others back without bound |
| **A hybrid logical clock in each entry, carried by messages between shards** | Built |

The others were rejected by argument. The clock belongs to a thread and not to a shard, which is just as right, and needs only three hooks: a seal, a sent message and a received one. The channels' numbers
became a second check, which owes nothing to the stamps. With the planted bug `UnheededStamp`, it fails the first seed.

## What was left out of the first design

- **No spool.** The members' logs already keep 64 MiB for a slow follower, on five machines, and a spool dies with its leader.
- **No agreed file boundaries, and no conditional writes for data.** A name gives a file's two stamps, and files may overlap. Only the claim of a store is conditional.
- **No fuzzy bases.** A base is one view, as an export's is, so it is right by itself.
- **No filter.** Filtering a confined object out of a log would have to follow it through outboxes, stored answers and messages. So a whole shard goes to one store.
- Reviving a lost metro's shards beside the survivors is not built.

## Confinements that share no site

With one store, such a cluster could have no backup at all.

| Option | Verdict |
|---|---|
| Leave confined objects out | Their loss is as bad as any other's, and no cut would be whole |
| A separate backup for each region | No cut across regions, so a message between two could be lost or doubled |
| Each shard sends to the nearest store | Nothing to list, but borders do not follow distance: Geneva's nearest store may be in another country |
| **The operator lists each further store's sites** | Built. It is the list that `--confine` has already |

The reader takes all stores as one set of files. So it need not know which shard went where, and a shard that changes stores leaves no gap. A store that is missing looks like
shards with no base, which it already refused. Each store has its own charters, so one's outage holds up no other's shards. The tests use folders. Two prefixes of one SeaweedFS bucket worked in one run, and two real regions have not been tried.

## Cost

One metro at 8,333 requests/s for each site, with five cores a node, for 28 s. One binary, with fresh seeds, alternating. The host took 7 to 12 s of CPU away in three of the six runs, so only the last pair is clean.

| Pair | Requests/s a core, without and with | p50 | p99 |
|---|---|---|---|
| 1 | 5,049 and 4,963 | 5.48 and 5.50 | 9.07 and 8.73 |
| 2 | 5,057 and 5,013 | 5.46 and 5.50 | 8.62 and 9.19 |
| 3 | 5,333 and 5,227 | 5.24 and 5.32 | 8.12 and 8.35 |

That is 0.9 to 2.0% more CPU. Three pairs cannot tell a change of 0.2 ms in the p99 from none. The stamps, the shipping and the larger checkpoints were not timed apart. No base fell within these runs, and
the store was a folder, so TLS is not counted.

Three more pairs, at `58fa74c1`, gave 3.1% less CPU, 5.2% more and 2.2% more. The p99 was 0.35 ms lower, 1.0 higher and 1.1 lower. The host took over 20 s from each run of the last pair.
So the six pairs average 1.4%, but one pair cannot show 3%. A count of instructions would.

With a store of 10.2 GB in memory, filled at 40 MB/s, the backup was at most 4.0 s behind. The slowest of ten reads of a small object took 0.72 s, against 0.18 s at 1.1 GB. It follows the size of two shards,
and not that of the store. Neither a real bucket's latency nor a store of small rows was timed at that size.

## What went wrong

The simulator read 2,369 cuts in 150 seeds, under moves, failovers, joins and outages of the store, and spoiled 750 files. It found nothing. Every bug was in what could be restored, or in what was said of it,
and real processes found them: the first two in our own tests, and most of the rest under a model tester.

| Bug | Cause | Now |
|---|---|---|
| Every failover left a gap | A new leader's first note erased its predecessor's progress. The simulator read before it noted, and the node did the opposite | A note never lowers it, and the simulator takes the steps in either order |
| A base that fell inside a log file seemed to have no log | The simulator took both at one instant | It takes them apart |
| A rolling restart left 18 s of 44 unrestorable | A checkpoint kept 256 KiB of log, and the restarted node led again at once. We had guessed that this would be rare, and a trial at 2,000 requests/s agreed | A row tells every member what to keep, up to 16 MiB |
| **After a lost metro, the survivors pruned their halves of the last cut** | Retention was each shard's own affair | One leader notes the last whole cut, and all count back from that |
| After a recovery that lost writes, every later restore failed | Leaders shipped over entries that they no longer had | A new leader looks for the store's last entry in its log, and otherwise starts a new run |
| The same, if only one metro had lost writes | The channels then really disagree, and the second check refused for good | It warns, unless a whole shard is absent |
| Adding a node left a gap of 4.5 s | Its shards were in use before they had a base | The node waits for them, and so does a new wide shard |
| A node that returned with an empty disk left a gap of 1 to 5 s | Its copy had no earlier log, and it got its shards back at once | At first the lead returned only once those entries were shipped, but an election cannot wait. [Each copy brings the kept log](bugs/backup-gaps-at-copies-and-joins.md) |
| A start with new keys reset `--keep` | A default | The last value stays |
| `history` miscounted rows, and showed an import as empty | One version can span many entries | It counts no rows, and skips an object that is partly in |

A cut takes the configuration that its last files name, which is up to 4 s later. That is safe for shapes, which only grow, but not if an app took over a class's name in those seconds.
Such times are refused. Putting the configuration's number in the stamp would make them exact.
