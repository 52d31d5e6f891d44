# A new leader read its outbox, attempts and newborns in one step each

A model found it by reading, as it fixed [the same mistake in waiting mail](waiting-mail-stops-healthy-metro.md). It was not shown on real processes.

**How it showed.** In the simulator, one step of a failover read 20,584 rows of an outbox, and in another story 13,784 of newborns and attempts. Their limits allow hundreds of thousands, which for mail had cost a node its leases.

| What | Fix |
|---|---|
| Outbox | A few rows of each channel at once, so that its oldest record is known, and then 512 every 5 ms. New records wait behind the unread ones. An acknowledgement that empties a window reads the next page |
| Attempts | About 256 KiB a step. An unread attempt could run twice, so the shard starts no turn and takes no record until all are read. Rare work that begins all the same, such as the end of a move, first reads the rest |
| Newborns | The walk that mail has. One that leaves before it is read has its row looked up |

**Not chosen,** by reasoning. Answering from attempts that are not yet indexed would scan them all for each birth. Reading the rows at once and only indexing them by pages leaves a row for each entry of seven seconds.

**What went wrong.** The first version added a page to the shard's count of bytes but not to its channel's. The simulator's checks caught it.

**Cost,** not timed. A failover waits for the attempts as before, in several steps. Records that arrive meanwhile are sent again, about 100 ms later. An outbox of 100,000 records takes a second to count towards its limit, and an unread newborn serves where it is.

**Tests.** The two stories in `inherited_mail.rs` whose names begin with `nor_of`.
