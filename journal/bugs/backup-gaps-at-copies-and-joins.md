# Gaps in a continuous backup whose store was healthy

## A member that was elected just after it was filled

A copy began at the leader's newest safe entry, so the member had no earlier log. The store is up to 4 s behind, and the row that says how far it has come is 4 s behind that. If the member led within those 8 s,
it could not ship what lay between. A handover waited for the backup, but an election cannot.

A copy is entries and pages from some base on, and any backed entry will do as that. So it now begins at the last entry that is known to be shipped. No message or record changed, and the handover's wait is gone.
It brings 16 MiB of log at most, as a checkpoint does.

A node that was removed from the shard after that entry has a tombstone, which refuses an earlier base, and its leader cannot tell it from an empty disk. At first the copy then started as it used to, on the guess that this was rare.
A model tester showed that it is what happens to any machine that returns after 13 s, and with the handover's wait gone that left a gap of 3 s.
So after three refusals the copy waits for the backup to pass the tombstone, and goes without the log only after 10 s.
Letting a tombstone go back was rejected, since it votes by that position.

On real processes, each node in turn lost its disk 1 to 4 s after the last had healed. That left three gaps of 10 s in all before, and none after, in one run of each.
The replicas' random faults now also run with copies that start far back. Without the fallback, the ninth seed never heals.

## A node that joined while `--also` changed

A model tester once saw a gap of 21 ms. Its files were gone, so this was found by reading, and then shown in the simulator.

A change of plan restarts the shippers. One that had not yet noted where its log began, which took 3 to 4 s, began again with a second base. The reader took only a shard's *first* base as proof that it had been empty so far.
A cut takes the configuration of its last files, which is up to 4 s later. So it could ask for the new shard just before the second base, where that had no log.

Now any base from before a shard came into use proves that it was empty until then. And a leader notes where its log begins as soon as its base is written, and no sooner.
A joining node waits for that note, which before showed only that a base had been begun.

## Still open: a node that joins while the store is away

It waits 10 s for its shards' first bases, and then joins without them. No time can be restored from then until the store is back. To wait for ever would let a bucket's outage stop a repair.
A new shard's log could count as its own base, since it begins empty. That needs its log kept and stamped from the first entry, and is not built.
