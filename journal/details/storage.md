# Storage, in detail

This is how it worked at `adbfe750`, when these details [left the manual](../short-manual.md#the-second-cut). The code has the present values.

## The data folder

| Name | Holds |
|---|---|
| `format` | The line `roost disk format 6` |
| `log/label`, `store/label` | The cluster and the node that own the data, a number that the two parts share, and how many segments the log has |
| `log/0`, `log/1`, ... | Log segments. They are reused, so there are usually two |
| `store/tables/0`, ... | Rows as of the last checkpoint, in sorted tables of about 4 MiB |
| `store/manifest` | Which parts of which tables make up the store |
| `clock` | How the cluster's time follows from this machine's clock, until it reboots |
| `condemned` | Only after a failure: why the data cannot be trusted |
| `set-aside/`, `set-aside-1/`, ... | Data that was found damaged, with the reason, from this failure and earlier ones. It may be the only copy of a write, so no node deletes it |
| `abandoned-writes/` | Writes that a recovery left out, as JSON |
| `set-aside-tables-1/`, ... | Tables with writes that neither the manifest nor the log knew of. The node went on with the rest, as with an older copy |

A node locks the folder while it runs. It refuses, and leaves untouched, one that is locked, has a newer format, has no label, or belongs to another node or cluster. It reads any earlier format.

## Syncs

All that a node logs in one batch is one **frame**, and one frame is in flight at a time. Segments are filled with zeros ahead of the frames and then reused, so most syncs change no metadata. They use direct I/O if the file system has it.

The event loop hands a frame to the kernel by `io_uring`, as one durable write, and never waits for the disk. A thread writes large frames. Where `io_uring` is forbidden, as by Docker's default profile, that thread writes them all, with the same guarantees.

## When a disk fails

| What happens | What the node does |
|---|---|
| Power is lost in the middle of a write | Forgets that write, which nobody was told had succeeded. It may ruin every 4 KiB sector that it touches, and none of those holds the only copy of an earlier write |
| A checksum fails at start, a file is missing, a segment is cut short, or the log and the store do not belong together | Logs why, moves all the data to `set-aside/`, starts empty and catches up from the other members |
| A checksum, a read or a sync fails while it runs | Logs why, writes `condemned` and exits with code 74. The next start is as above |
| Under 2 GiB is free, or under a quarter of a disk of 1 to 8 GiB. Use none that is smaller | Tells its leaders that it is nearly full |
| The disk or a quota is full, whether a write or a sync says so | Logs that and exits with code 74. All that was synced is kept: free some space and start it again |
| A sync or a read takes 2 s, or a checkpoint stands still for 2 minutes, or for 10 s while it holds up writes | Counts as `failed` in `roost status`, and logs why. Other nodes take over its shards. It rejoins if the disk recovers |
| Checkpoints advance, but hold up writes for 10 s | Hands its shards to members that keep up, if there are any. It counts as `failed` only while eight checkpoints' worth of their changes wait in its memory |
| The folder is empty, or an older copy | Catches up before it votes or answers, as after any start |

A flipped bit in the very last write looks like a loss of power. That
makes the disk an older copy, which is safe. The store's blocks are checked when they are read or merged, not all at start.

## Full disks

A shard that cannot commit without a nearly full disk answers 429 `disk_full` to imports, and to calls that would store anything, even an idempotency key. It takes no object that would have to be copied to it.
Reads and a `DELETE` pass, and so does any turn that removes rows and writes 256 bytes at most. Writes resume within a minute of a delete that frees enough.

Timers, messages and the results of effects go on, so that checkouts end. Those can still fill the disks, which is a known issue.

While a shard's other members can commit, a node with under 1.25 GiB left, or a sixth of a disk under 8 GiB, is sent no more entries. It hands over the shards that it leads, and a spare node with room replaces it.
With no spare, its shards have a copy fewer until you add room.

## Memory

A checkpoint begins at about 128 MiB of changes, or about 30 s after a change. Each node varies those at random, so that a shard's members do not checkpoint together. At four times that size, writers wait for it.
A restart replays only the log since the last checkpoint.

Checkpoints and merges run in the processor time that other threads leave, unless that is too little or they have fallen behind. This needs `LimitNICE=20`, as in the systemd unit, or `CAP_SYS_NICE`. With neither, they compete with requests.

The store keeps Bloom filters and indexes in memory, and relies on the kernel's page cache for the rest. A node whose load has ended gives its memory back in a little over a minute.

## Giving space back

Disk space returns within about a minute of a delete.

- A range of rows, such as a deleted or moved object, is cut out of the manifest. The tables within it are deleted unread.
- Scattered dead rows are counted for each table, which is rewritten once about a fifth of it is dead. Up to that much may stay.

It can take longer to free many GiB, or to rewrite more than some hundreds of MiB. A repair, a move or an export keeps the tables that it reads until it ends, and a dead export keeps them for five minutes.
Freeing needs room too: for a checkpoint, and for about one table of each sorted run that is merged. `scripts/disk-space` tries all this on a local cluster.

Until the next checkpoint, the first scan over rows that were removed one by one must step over them. Later scans skip them.
