# Who applies followed entries

**Problem.** A node follows four shards for each that it leads, all on the driver. At 40,000 requests/s a site the driver was 93% busy, and applying those shards' entries was its largest
part, at 15 points. It is nearly all cache misses in the trees of recent rows. Nothing that the driver does next needs those rows.

| Option | |
|---|---|
| A thread of its own, woken every 4 ms, from 4 MiB of entries a second | Built, never timed, and not kept. It was one more rule that comes and goes with load, and one more thread than the node has cores. Readers saw rows that lagged, so proofs and hints each needed a case for that |
| Follow whole shards on shard threads | Not built. Each acknowledgement would wait for two more hand-offs |
| **The driver queues an entry, and the first thread to come applies it** | Built |

A shard thread applies the queues after it has posted its report, so that costs no wake-up and delays no reply. Anyone who locks a shard's rows applies its queue first, so no reader can tell. The driver applies a queue itself
once it passes 16 KiB. That is all that happens on a node with no shard threads, or with idle ones. There is no timer, since an entry that nobody looks at may wait for the next checkpoint.

A shard whose changes are tracked for copies is applied at once, since applying is what announces them. Only leaders track.

The first version applied the queue at any look at the shard. With plain ids the driver looks up every object that is not in its cache, and so it applied over half of the entries after all. A queue now has a filter
of the spaces that it changes.

## What it gains

Shares of each kind of thread's time, from `perf` on a busy machine, with one metro at 12,000 requests/s a site:

| Applying followed entries | The driver | Shard threads | Client threads |
|---|---|---|---|
| Before, less the work that is now the shard threads' | About 15% | 0 | 0 |
| After | 4% | 12% | 3% |

On a 32-core machine with five cores for each node, at 40,000 requests/s a site, in three shuffled runs of 4 s each. Its host was contended, so times did not compare. A busier driver makes larger
batches, so these are the runs whose batches were alike, at 0.46 packets a write:

| % of a core | The driver | Shard threads | Client threads | Requests/s for each core |
|---|---|---|---|---|
| Applied at once | 90 | 101 | 154 | 11,163 |
| Queued | 77 | 115 | 156 | 11,015 |

So the work has moved and has not shrunk. The filter was in that build, and was not timed by itself.
