# The log goes by record numbers, not by files

**Problem.** A sync into a file that was written beforehand costs a half to a quarter of one that
grows the file, so segments must be reused. A reused segment is full of old, valid frames, which must
never replay. And replay must tell a torn tail, which is ordinary, from a flipped bit in a synced
frame, which means that this member may have forgotten something that it acknowledged.

**Considered.** Wiping a segment before reuse doubles the bytes written. A header with a generation
number in each segment needs its own sync and its own torn-write story. Chaining each checksum to the
last stops stale frames, but says nothing about whether a break is a tail or a hole. None of these was
built.

**Chosen.** Each frame says which records it holds, and the checkpoint says which it covers. Replay
searches all segments for the log's tag, and sorts what is valid and not covered. Stale frames fall
out by their numbers. Only one frame is ever in flight, so a gap before a valid frame cannot be a
torn write. Segments have no header, no order and no manifest.

**Why the tag is random.** The search also looks inside torn and stale frames, which hold users'
data. With a fixed magic number, a user could store a forged frame with a high number, and every
member of the shard would call its disk damaged at its next start.

**What it cannot tell.** A flipped bit in the last frame reads as a torn tail. Every start is already
treated as a possibly old disk, so that is safe. The test flips each bit of a three-frame log and
expects exactly this split.

**Growth.** Creating two segments of 32 MiB at start would take 960 nodes on one machine 60 GiB. A segment
grows by 256 KiB of zeros at a time instead, and the log changes segment at each checkpoint, so a
quiet node's files stay small and are soon reused.
