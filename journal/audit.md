# A second opinion from outside

## The problem

The simulator and `roost bench` share one history checker, which was written alongside the system. A
promise that both misread would pass everywhere. So `scripts/audit` was written by a model from the
promises and the HTTP interface, without reading that checker, and in another language.

## Decisions

- **Replay by version instead of searching.** Register and seat writes are retried under a key until
  they have an answer, so their replay has no unknown write to excuse anything. Unknown and
  `not_applied` writes go only to logs, where the last read shows what became of each.
- **Half the reads carry no `Roost-Min-Version`.** A session's version would hide a stale copy.
- **Cut-off and paused nodes are called late**, after others have written, since a read that was sent
  before the fault may rightly be old.
- **Doctor the run's own record.** A fixture would show that a check can fail on the fixture. This
  also shows that the run held the calls that the check needs.

## Would it notice a real bug?

Seven of the simulator's deliberate bugs were built into a scratch release binary, for one run each.

| Bug | Result |
|---|---|
| Forgotten keys | Four checks failed, 4,518 times |
| Forgotten attempts | 28 values stood twice in logs |
| A snapshot of any age | 22 stale snapshots |
| A reply that skips the output gate | Three answers fitted no order |
| A quorum of two; a vote by an unconfirmed member | The run failed, but only because a node stopped on its own assertion |
| An unchecked lease | **Missed.** Probably because a leader steps down 100 ms after a successor may stand |

## What it found

**A circle in the directory.** In one run 13 orders were sold but their cart had not heard, 15 s after
the last fault. Everything arrived after a restart, so the first guess was a channel that had lost
track of a leader. The outboxes on the kept disks showed the same parcels going between two shards. A
site's removal had made one of them the registrar before it had the slot, and it preferred its old
pointer, which led to a shard that had dropped its own and so sent everything back. Requests circled
too, until the pointer lapsed a minute later. Shards on the way to a slot now follow no pointer.

**Repeats that were spelled differently.** Calls made beside the audit showed that a key's
fingerprint hashed the body's bytes. A retry with other spacing or member order got `key_reused`
and `not_applied`, though it had applied. It now hashes the parsed value.

**`Roost-Min-Version` above the owner's version** was answered from the lower one. It is now refused.

**A mistake of its own.** A node finds a flipped bit in its store only when it reads that block, which
can be after it is healthy, and it then ends itself. One run failed by calling such a node for a
minute. That fault now restarts its victims, and ends by replacing their disks.
