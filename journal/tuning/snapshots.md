# Snapshot copies and watches, as tuned at `193d4183`

These details left the manual when it was [shortened](../short-manual.md). The code has the present values.

## Who answers

| The node that you ask | Does |
|---|---|
| Is a member of the object's shard, or has a copy | Answers itself |
| Has neither | Asks the object's **holder** in its region, unless it knows that the owner is about as near |
| Finds no fresh copy there either | Passes the read to the owner |

`roost_snapshot_reads_local_total`, `roost_snapshot_reads_regional_total` and `roost_snapshot_reads_forwarded_total` count the three outcomes.

A node that answers itself mostly does so on the client thread that received the read, so the read waits for no write and no write for it.
The first read of an object goes through the node's core, and so does one that needs a newer version or proof. A method that takes 10 ms
is left to the core for a second, and for as long as that has it set aside. One that blocks holds up its thread's other clients for 40 ms at most.
`roost_snapshot_reads_on_client_threads_total` counts the reads that took the short way.

If `Roost-Min-Version` is ahead of the copy, the read waits for it only if the update should come before the owner's answer could, and
for 100 ms at most. When an owner answers a far gateway, it pushes that version to the gateway's region at once. So a session that has just
written can still read in its own region. One that arrives from elsewhere with a newer version goes to the owner once.

## What is copied

A **region** is the sites within 20 ms of a centre. Its eight most central sites hold its copies, and an object's id picks the node.

| An object that is | Is copied to | A change reaches the copy |
|---|---|---|
| Used from one site only, or of a class that nobody snapshot-reads from afar | Nowhere | |
| **Shared**: used from two sites within the last five minutes | Its holder in each region that has made snapshot reads of its class in the last minute | Within 0.9 s, plus the way there |
| Read six times in two seconds at one node, shared or not | That node too, until reads fall below one in two seconds | After about two reads, and within 0.55 s |
| Watched | The watching node too | Within 50 ms, or 180 ms if thirty regions watch |

- A shared object is copied up to 1 MiB, and kept while it grows to 4 MiB. A larger one is copied only if it is read enough: each read a second in the region allows
  256 KiB more, and watches allow 16 MiB. Sixteen seconds of its changes count against the same allowance.
- A node that is not the holder keeps its own copy only while that takes under 1 KiB of changes for each read, or is watched. Otherwise it asks the holder.
- A node's copies take about 100,000 changed rows a second at most. Beyond that it takes no more shared objects, and drops those with the most changes for each read. Watched ones stay.
- A node's copies take 256 MiB of memory at most, counting 1.5 KiB for each and 120 bytes for each row. At 192 MiB it takes no more shared objects
  unless they are read often or watched. A node follows 64 classes at most.
- An object that is confined has no copy outside its sites. Older ones go within a second, or after ten if their node is cut off.

## How copies are fed

```mermaid
flowchart LR
  leader[leader, nyc1] -- one batch --> distributor[distributor, lon2]
  other[leader, sin3] -- one batch --> distributor
  distributor --> a[holder, lon1] & b[holder, ams1]
  a --> watcher[a node that watches]
```

A leader sends each region one batch every 700 ms, with all that has changed in its shared objects. It goes to the region's **distributor** for that leader, which
sends each holder its part of all batches every 200 ms. A change that a reader or watcher is waiting for is sent at once.

A copy answers only while it has a **proof** that it is fresh. Each batch has one proof for all of a holder's copies from that shard:

1. Every 3 s the holder sends its own monotonic time. The leader echoes it only while it holds its lease, and adds nine tenths of the time since it came,
   which allows for clock drift. So the leader's state was the newest at some moment after the echoed time, and the copies may answer until 1.75 s after it.
   A gateway may see a commit first, so the leader subtracts the age of its oldest entry in flight.
2. The proof has a digest of the objects and versions that the holder should have. If its own differs, or proofs stop, the holder ignores the proof and sends
   a list of what it has.

A holder passes on only what is left of its own proof. A member has one proof for its whole shard, and renews it only while it is being read.
Client threads are given rows and the end of their proof under one lock. So if the core is stuck, they stop answering when that proof ends.

| After | Copies |
|---|---|
| A move or a failover | Stay with their holders. One that has missed writes sends hashes of its rows, and is sent the parts that differ. One of 4 KiB or less may be sent whole |
| The loss of a leader | Turn to the new one as soon as their node hears of it. If a proof is late for an object that is watched or read often, the node asks who leads |
| The loss of a distributor | Are fed directly, and then through the next |
| The loss of a holder | Its objects are read from their owners until it returns or is removed. Those that are read often or watched get another holder |
| A restart of a holder or a whole region | Fill again. All leaders together send a holder 16 MiB/s of shared objects at most, and no write waits for that |

## What it costs

A cluster with no far snapshot reads sends nothing. Otherwise the cost is mostly fixed, so it matters least when a cluster is busiest.
These figures are worked out, for one node in a site and a region that reads everything. The journal has measured ones.

| | 240 sites in 28 regions | 2,400 sites in 60 regions |
|---|---|---|
| Packets a second from each leader | 40 | 86 |
| Packets a second into each distributor, in a region of eight sites or more, and of one | 43 and 343 | 429 and 3,429 |
| Proofs a second that each holder checks | 1,400 | 14,000 |
| Shared objects, at 1,700 for each site | 400,000 | 4 million |
| Of those, the share that eight holders have room for, at 2.6 KiB each | All | A seventh |
| Changes a second that each of eight holders applies, at most, at 1,500 shared writes a second for each site | 45,000 | 450,000 if it held all |

So at 2,400 sites a region needs more nodes in its holding sites, which divide these evenly, or it holds a part and reads the rest from their owners.
A far request for a shared object adds two packets for its push. An object that is read often or watched adds its own pushes, and doubles its stream's rate of batches. A leader keeps 3 s of its shared objects' changes, and about 200 bytes for each
object and region.

## Watches

**It runs again only when a row that it read has changed.** A key that was absent counts as read, and so does a range, as far as a few rows beyond the last that was used.
A run that makes over 256 reads counts as having read from its least key to its greatest. A delete, a restore, a migration, a move, a change of the cluster's configuration and a copy that is filled again run them all.
So a write costs nothing for the watches that it does not touch. `roost_watch_runs_total` counts the runs.

- A read-only method has no clock, version or caller. One that takes a time or a random number from elsewhere is not run again for that.
- If each of a crowd watches its own answer, keep that answer off rows that every write changes. Larkspur does so for places in line, in `apps/larkspur/src/seatmap/front.rs`.

**An answer that is the same byte for byte is sent only to report its newer version,** once in 3 s. So nobody waits longer for a version. An opening, a resumption and the end of a stall or an error get their answer at once.

**A crowd's updates come on a beat,** since a write to a socket costs more than the update in it. With 1,024 watchers of one answer at a node, each gets an update at most every 75 ms,
and with 4,096 every 150 ms. A change that follows a quiet beat is sent at once. Each connection has its own beat, so its watches share a write and the node's writes are spread evenly.
A client thread keeps that beat for about 5,000 connections whose answers keep changing. With more, updates come later and calls still pass.

A deploy may change what a method answers. A watch then gets the new answer under the version that it already has, once its node runs the new build.
A watch without a copy asks again whenever its owner changes or restarts. Until `finish-upgrade` it cannot tell, and asks every 2 s. Otherwise a version comes twice only as the first answer of a resumed stream, which both clients drop if it is unchanged, or if the method itself answers differently each time.
An answer whose members or items have only changed their order counts as the same, so such a change shows at the next write.

The watches of one method of an object take turns. A slow method holds up no watch of another.

A node asks holders for 4,096 objects at most, and has any more streamed by their leaders. A stream of thousands is renewed up to 1.5 s later, and
its new watches ask the owner meanwhile. A streamed object that is only watched **rests** while it does not change: its stream's proof covers it, and neither end visits it.
Nothing rests before `finish-upgrade`. Until then, idle watches of 100,000 different objects take most of a node's thread.

### Without a copy

While a node has no copy to use, it asks the owner every 200 ms. So a watch lasts through moves and failovers, and works on objects that are
confined elsewhere or too large to copy. The quickest of an object's watches asks for all, and the others ask once it has found a new version, which
takes them a second round trip. A watch of an unborn object is told of its birth, and asks only every 2 s.

These polls wait by shard, so a shard that is lost or far delays no other's. Polls for versions, polls for answers and retries each have their own
window. It is 16 polls at first, and grows to 128, plus 8 for each millisecond of the round trip. One object gets half of it. That works out at about 8,000 polls a second from
a node to a far shard, so 1,600 objects there can be asked on time, and watches stall if there are over 30,000.
