# A continuous backup had gaps, though running members had every entry

Model testers of histories and of disks showed all but the election on real processes.

**How it showed.** `export --from --at` refused some seconds after a rolling reboot, a replaced site, or a leader's death just after it had filled a member. It refused the whole of a store's outage in which a disk
was emptied or a node was added, and the last raised no alert.

## A member that was filled by a copy

**Cause.** A copy began at the leader's newest safe entry. If the member led before the earlier ones had been shipped, it began a new log. Only one branch of a handover waited for the backup, and an election cannot.

**Fix.** A copy begins at the last entry that is known to be shipped, so any leader can ship the rest. It brings 16 MiB of log at most, as a checkpoint does.

A machine that returns after it was replaced has a tombstone, which votes by its position and so refuses an earlier start. Our first guess was that this is rare, but it is every slow reboot.

| For a tombstone | Verdict |
|---|---|
| Start as before | Tried earlier. It left a gap of 3 s |
| Wait until the backup has passed it | Tried earlier. It delays each such repair by up to 10 s, and leaves the gap while the store is away |
| Let it go back | Rejected by argument: it could then vote for a candidate that lacks an entry which it had acknowledged |
| **It holds the first entries aside until they reach its position** | Built. Its log never ends earlier, and no message changed |

A tombstone of 0.3.0 still refuses, and gets a plain copy after five tries. So the handover's wait stays, for that and for a log of over 16 MiB.

## A new shard

**Cause.** It came into use after 10 s without a base, and nothing showed that it had been empty. To wait for ever would let a bucket's outage stop a repair.

**Fix.** While it is not in use and has had no traffic, its leader notes in its own log where that begins. That needs no store. Whichever leader ships first writes an empty base there, which 0.3.0 can read too.
The note [at first needed wire 7](gap-before-finish-upgrade.md). A first base that has no such note counts a gap, unless the backup has several stores.

A gap of 21 ms, seen once while `--also` changed, was explained by reading and then shown in the simulator. The new shard's log had begun twice, and the reader took only its first base as proof that it had been empty.
Now any base from before its use proves that.

**Cost.** While a backup runs, a copy carries about 8 s of log more, and 16 MiB at most. The write-ahead log has one new kind of record, in disk format 6.

**Tests.** `stories/backup_gaps.rs`, and the replicas' random faults with copies that start far back. No test covers the counting of the gap that remains.
