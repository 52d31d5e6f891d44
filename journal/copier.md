# One copier, with the log beside the rows

## The problem

A member that the log no longer reached got a frozen view of the rows, and only then the log since. The leader kept 64 MiB of
that log, so a shard that wrote more during one copy never regained the member, and separate failures added up. A new leader or
10 s of silence began the copy again. A move had the same fault: its changes piled up behind its rows, up to 128 MiB.
Repair, moves and snapshot copies each had a pager and a pace of their own, and the first two a window.

## Options

Only the last was built. The others were set aside by reasoning, so they have no figures.

| Option | Why not, or why |
|---|---|
| Keep more log, on disk | It moves the limit, and the view that a new leader would need is still gone. |
| Ordinary appends to the member, and pages beside them | Pages travel behind entries, so one can be older than the rows that it lands on. Worse, the member's log would hold uncommitted entries: it could refuse every candidate, and yet be unable to stand. |
| **One stream: committed entries, then a page as of the last** | Each row is exact at each step. The member's cursor is all the state there is, so anyone can go on from it. |

Pages are read from the current rows, and would chase the end of a growing list. So a frozen view is still taken, but only as an *outline*:
it says which space and key to look at next. What it lacks was written later, and comes as an entry.

A window is never sent again on a timeout. The last piece goes again as a probe, and the stream goes back only when the receiver
reports a gap. With the target's commit held up for 1.5 s, a move of 1.0 MB used to send 3.0 MB, and now sends under 1.3.

Snapshot copies already had this shape. They share the pages and the pace, but not the window: nothing acknowledges them.

## Slowing writers

Entries go before pages, so writers could take a stream whole. A limit on the backlog would not help, since the backlog would sit at the limit and no page
would be read. Instead each byte written is a debt, each byte taken pays half a byte, and writers wait beyond 32 MiB. Time pays
1 MiB/s, and a receiver that is silent for 1 s or takes nothing for 10 s holds nobody, so one sick node cannot stop a shard.
Only a move that a person ordered slows writers. One that demand began is not worth a 429.

## Why it is safe

A member's cursor is `since`, `applied` and `next`. It promises that every row the member holds is as of `applied`, and that it holds
every row of that moment which lies before `next` or was written after `since`.

- **The promise holds.** It does for an empty shard at `since`. Entries are blind writes, so applying the next keeps it. A page is taken only
  with the entries up to its own moment, only if it begins at or before `next`, and only if its outline is no older than `since`. With no
  `next` left, the rows are the shard's at `applied`.
- **Whoever sends it.** Pieces hold only committed entries and rows, which are the same under every leader. Entries, rows and cursor are one record on the member's disk,
  so a crash or an old disk gives an earlier cursor that is just as true.
- **No write rests on a partial copy.** Its acks name no log index, so a commit still takes three whole copies.
- **Its vote is what it was.** It drops its rows only for a base that it lacks, which three others therefore synced. Each later entry was committed without it
  too. So it is exactly a member whose copy began at `applied`: it votes as if its log ended there, and no entry of its own can block every candidate.
- **An old or empty disk still waits.** Only a whole member is confirmed, stands or answers reads.

A move's bookmark says that the target lacks only what was written after a committed entry, and the rows from a key on. The next leader
reads the first from its log. The target may have more than the bookmark says, but whatever differs from today's rows was written after that entry, and so
is sent again. A channel record gives the transfer a new id first, so no late chunk of the old leader is taken after a new one.
The object still changes hands in one log entry.

## Measured

Real processes on one 32-core machine, one run each unless stated, with values of 64 KiB. Other work kept its load average between 40 and 95, so the times are rough.

| Case | Before | After |
|---|---|---|
| A log of 400 MiB takes 8 MiB/s in eight sites, and members are killed in turn | The first is not replaced in 60 s | Five copies again after 34, 47 and 55 s, of which 10 are the wait for the dead member. The log keeps growing. |
| A log of 1 GiB takes 4 MiB/s, and a node is emptied | Not back in 80 s, with 10.0 GB written | Back in 39 s, with 6.1 GB written |
| A queue is offered 50,000 joins/s for a minute, and a follower stops for 12 s | Still out 27 s later | Back in 8 s, and in a second run in 24 s |
| `roost move` of the 400 MiB log at 8 MiB/s | Three aborts in 60 s, and no output | 18 s, at the first try |

No write to a log failed, and no writer was slowed. The queue's figures are the weakest. The load generator fell behind, so that the
two runs averaged 10,700 and 29,800 answers a second, and the rate of the run before was not recorded.

## What went wrong

The log was at first kept only for followers that were 4 MiB behind, and otherwise for an eighth of the backlog. That held only while the eighth was the
larger. With the limits scaled down in the simulator, followers that were a few writes behind needed copies. Now the log is kept for every follower that may return.

Writers were also either stopped or free. Those who had waited then all joined one entry, which at the simulator's scale was larger than the
backlog, and the copy began again for ever (seed 425). Now an entry takes only what the debt leaves room for.

## The busy queue, at its full rate

`scripts/drills rejoin` at `9778d8f`, with a fresh key for each join. The drill first left the follower 45 s, which was a guess, and too short.

| The machine's load average | Joins a second | The follower, which had about 3.5 million joins to copy |
|---|---|---|
| Up to 69 | Not recorded | Not back when the load ended, after 43 s |
| About 50 | 47,000 | The same |
| About 65 | About 23,000 during the copy | Back after 184 s |
| About 15 | 50,000 | Back after 41 to 49 s |

So the copy ends under the load, but takes about as long as the rows took to write. Why it took four times as long on the starved machine was not traced. The drill now leaves 120 s.
