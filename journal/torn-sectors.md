# No write touches the only copy of a synced record

**Problem.** Frames lay end to end, so each sync rewrote the sector that held the frames before it. The simulator tore only
the new bytes. Once a tear could also leave noise in all of each 4 KiB sector that it touched, the log's own crash test failed on
seed 0. With a power cut on all five members, a node came to lead without its committed entries.

**Options.** The sizes are for syncs of 200 bytes.

| | Log for 200 syncs | |
|---|---|---|
| End to end | 46 KB, by arithmetic | Loses synced records |
| A sector for each frame | 819 KB, by arithmetic | Not built. A segment would grow once in 64 syncs, and a sync that grows a file [costs several times more](write-ahead-log.md) |
| Two sectors in turn | At most 86 KB, which a test holds it to | Chosen |

**Chosen.** A frame begins at a sector. If it fits in one together with the last frame, it repeats that frame's records and goes
into the other sector of a pair. A tear ruins one of the two, and the other has all that was synced. A sync still writes one page.
Replay needed one rule more: drop a frame whose records begin another's. Logs of format 1 replay unchanged.

**Cost.** A script made the writes and syncs of both layouts in turn, 2,500 of each, on ext4 on a shared machine. Times are in µs, before and after.

| Bytes a sync | A new segment grows, times | Median | Mean | Mean in a reused segment |
|---|---|---|---|---|
| 200 | 3, 4 | 133, 136 | 150, 152 | 231, 229 |
| 2,100 | 21, 40 | 222, 221 | 569, 585 | 607, 603 |
| 4,200 | 41, 79 | 234, 234 | 340, 342 | 217, 216 |
| 20,000 | 192, 196 | 230, 229 | 290, 290 | 245, 254 |

So a segment grew twice as often at worst, and no difference was above 4%. Other work made the rows differ, so compare only within a cell.

## A full disk

`fdatasync` can report a full disk or quota, as on NFS or a thin volume. Every failed sync condemned the data, so three disks that filled together
stopped their shards for good. Such a failure loses only the frame in flight, which is a torn tail.

The danger is that the kernel may keep that frame in its cache, marked clean. A restart would read it and build on it. Truncating the file
at the failure would cut off the other sector of a pair, and does nothing if the process is killed first. So each start
drops the log from the cache before it reads. The test fails the call with a preloaded library: no real file system was filled.

Setting data aside deleted what had been set aside before. So did a crash between its two renames, which deleted the log that
it had just moved. No node deletes such data now.
