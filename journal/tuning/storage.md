# Storage, as tuned at `193d4183`

These details left the manual when it was [shortened](../short-manual.md). The code has the present values.

## Syncs

All that a node logs in one batch is one **frame**, and one frame is in flight at a time. Segments are filled with zeros ahead of the frames
and are then reused, so most syncs change no metadata. They use direct I/O if the file system has it.

The node's event loop hands each frame to the kernel by `io_uring`, as one durable write, and hears of its end among its sockets. It never waits for the disk.
A thread writes the frames that need a new or longer segment, those over 256 KiB, and any that the kernel cancels or cuts short.
Where `io_uring` is forbidden, as by Docker's default profile, the node logs that once and the thread writes all frames. Every guarantee is the same.

A write can outlive a process that was killed. A start waits for it, by a lock on each segment.

## Full disks

A shard that cannot commit without a nearly full disk answers 429 `disk_full` to imports, and to calls that would write a row, set a timer, send a message or an effect, or be kept under an idempotency key.
Reads and a `DELETE` pass, and so does any turn that removes rows and writes 256 bytes at most.
A removal under a key leaves a record even if it finds nothing to remove. Each shard keeps 256 KiB of those, or about 1,500, in 15 minutes, and refuses more.
Writes resume within a minute of a delete that frees enough.

It takes no object that would have to be copied to it. Timers, messages and the results of effects go on, so that checkouts end. Those can still fill its disks: a known issue.

While a shard's other members can commit, a node with under 1.25 GiB left, or a sixth of a disk under 8 GiB, is sent no more entries. It hands over the shards that it leads, and goes on serving its clients.
A spare node with room replaces it. With no spare, its shards have a copy fewer until you add room. This begins at `finish-upgrade`.

## Memory and disk space

| | Bound |
|---|---|
| Changed rows | A checkpoint begins at about 128 MiB of them or of log, or about 30 s after a change. On a disk under 8 GiB, at a 64th of its size |
| Changed rows while a checkpoint runs | At four times that, the node's objects wait for it. The copies that repair the node count twice, and wait as soon as the next checkpoint is due |
| The store's Bloom filters | 10 bits for each stored row. A table that was written since the node started has 10 more for each row, and 10 for each object |
| The store's indexes | One key for each 4 KiB. Tables that are merged into a run of over 200 MiB read theirs in pieces |
| The store's caches | 1 MiB of blocks and up to 8 MiB of repeated reads, in front of the kernel's page cache |
| Log segments | Each grows to what is logged between two checkpoints, or two to four times that if its syncs are small. It shrinks to 256 KiB when the load ends |

Each node draws the limits for a checkpoint afresh from 60% to 140% of these, so that the members of a
shard do not checkpoint at the same moment. A restart replays only the log since the last checkpoint, a MiB or a frame at a time, so it
takes about the memory of service. Until `finish-upgrade`, it also holds every entry that it replays.
A node whose load has ended gives its memory back in a little over a minute.

Each checkpoint adds a sorted run to the store. Runs are merged in the time between checkpoints, and
before the next one only if there are more than 32. A merge goes a table at a time, so it needs room
for about one table of each run, and waits if there is none. All writing is synced every 256 KiB, and
files are freed 2 MiB at a time, so a sync of the log waits for little more than that.

## Giving space back

The space of data that has left a node returns within a minute: up to 42 s until the next checkpoint,
and 10 s more until the store is **swept**. A restart loses none of that work: it checkpoints within 6 s, and sweeps after 10 s.

| What was removed | What the store does | Room that it needs |
|---|---|---|
| A range: a deleted, expired or moved object, a generation of keys, a dropped replica, an abandoned copy | Cuts it out of the manifest, and deletes the tables that lay within it without reading them | A new manifest |
| 64 or more neighbouring rows, one by one, as from a queue or a trimmed log | Writes a tombstone for each, and in the same checkpoint cuts the whole stretch out | The tombstones |
| Scattered rows, old values, or a range of under 64 rows and 256 KiB | Counts what is dead in each table. A sweep rewrites those in which that is a fifth or more | One table |

It does not wait for a sweep if a third of the store and over 32 MiB is dead. If what is dead exceeds a quarter of the
free space, checkpoints wait while it is freed, and so in the end do writers.

`scripts/disk-space` tries these on a local cluster. The limits:

- Up to a fifth of each table, by an estimate, and 1 MiB in all may stay dead.
- Freeing takes about a second for each GiB, and rewriting is far slower. Many GiB at once, or more than some hundreds
  of MiB to rewrite, can take over the minute.
- A repair, a move or an export reads the store as it was, and keeps those tables until it ends. An export that
  has died keeps them for five minutes. While such tables take more than the free space, only the newest runs are merged.
- A deletion is freed by a checkpoint, which also needs room for whatever else was written since the last.

## Removed rows

Clearing a range takes the node's thread no time for its stored rows, and a scan does not pass them. A checkpoint looks for a dead stretch
around only one new tombstone in 16, so a stretch that grows by a row at a time can reach some hundreds of rows before it is cut out.

Rows that were removed since the last checkpoint, some 300,000 at most while checkpoints keep up, are still stepped over:

| Reader | What it pays |
|---|---|
| Repair, moves, snapshot copies, exports and `roost inspect` | A page ends after 256 of them, even if it is empty |
| A handler's scan, and the search for the next timer | The first scan passes them and the tombstones between them, at about 0.3 s a million, and notes an **empty span** in memory, which later ones skip. A slow handler does not hold its node up |
