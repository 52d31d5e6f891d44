# A sibling stands in with only the log

## The problem

A shard in a metro of four sites has one distant member. Once a site and a neighbour's machine were lost, every commit
waited for it, until repair had waited 10 s for the dead machine and then copied the whole shard to its sibling.

## Options

Only the last was built. The others were set aside by reasoning.

| Option | Why not, or why |
|---|---|
| Begin the copy at once | The wait still grows with the shard, and every restart copies twenty shards. |
| Keep a whole spare on every sibling | It doubles the disks and the writes, for a rare day. |
| Let the log-only member win an election, and hand over | It needs a leader that cannot serve or send a copy, and a recovery may need a copy from it. |
| **A stand-in that holds the log, and gives it to candidates** | Its entry takes four commits, whatever the shard's size. |

The member that it replaces stays on as the learner. Otherwise that would drop its rows, and need a copy after each restart.

## The rules

An entry is **backed** once it is committed and three whole voters have synced it. With no stand-in, that is the commit.

| Rule | Planted bug | What the simulator then finds |
|---|---|---|
| A stand-in starts from a backed entry, and no member drops the log after the last one | `UnbackedLog` | Too few whole disks hold the entry that logs rest on |
| It counts only after a joint change | `StandInWithoutJoint` | Both sides of a partition lead |
| It is sent entries only while three whole members answer, and hold the backed entry | `StandInWithoutCopies` | Two more losses would lose an answered write |
| A joint change ends only once it is backed by the new five | `EarlyEndOfJoint` | The outgoing member drops one of the three copies |
| It does not stand until it is whole | `LeaderWithoutRows` | It leads, and counts itself as a copy |
| It sends its log to a candidate that lacks it | `WithheldTail` | Nobody can be elected after two more losses |
| A voter that restarts is confirmed only once it is whole | `ConfirmedWithoutRows` | An old disk with no rows counts |

Each has a story that passes without the bug. The last story only watches the rule itself: the harm needs a second stand-in,
which a new leader can bring in only while the first is silent.

## Why a write still survives the next two losses

Let entry *i* be answered, and let *b* be the backed entry at any later time. Lose any two sites with their disks.

1. **Someone has the rows.** Three whole voters, in three sites, have synced *b*. One is left.
2. **Someone has the entry.** Three voters, in three sites, have synced *i*. One is left. If it is whole, that is all.
3. **The two join.** If it is a stand-in, its log begins at an entry that was backed, so at or before *b*. It has kept all after that, in its
   checkpoints too. The whole member's log reaches *b*, so the stand-in's log continues it through *i*.
4. **The next leader has both.** Elections are unchanged: the stand-in refuses a shorter log. It sends that candidate the rest, and the candidate polls again.

Step 1 could fail in three ways, and a rule closes each:

- *A whole member drops its rows for a copy.* It does so only for a base that it lacks. A copy used to start at the commit, which
  two whole members and a stand-in may have made. It now starts at the backed entry, which three *others* therefore hold.
- *It is replaced.* The joint membership stays until the new five have backed it.
- *Its disk is lost.* That is one of the two losses. Within the second that the leader takes to notice, writes are answered that have
  only two whole copies under them. After that the stand-in gets no entry until it has the rows, so the shard waits, as it always did with three members out.
  A member that returns with older rows [does not end that wait](close-reading.md#a-fourth-reading-stand-ins-clean-stops-and-the-store).

**Taking a stand-in's log** is as safe as a late append from the leader that made its last entry, of term *t*. The candidate's last
entry is of no later term, so whatever it helped to commit, that leader had. It never gives up an entry that it knows to be committed.

**The commit in three hops** needs no new rule. A report says what an ack says, and the gateway counts only the voters that the reply names. No reply is
provisional while the membership is joint, so a stand-in is counted only after its change. The limits on a stand-in are limits
on what it is *sent*, and not on which acks count, so the gateway cannot count what the leader would not.

Every 200 ms while there is a stand-in, the simulator opens each node's disk as a power cut would leave it. It checks step 1, and tries every pair
of sites against steps 2 and 3. About one random seed in 25 loses a site and a machine in a small metro, and then strikes what is left while copies are slow.

## Measured

`scripts/drills stand-in` runs twelve real processes: four sites around New York and two in London, with two nodes each. One client appends to a
log while its owner's site and the next site's member are killed. A write takes about 5 ms with a near quorum, and 80 ms without. The machine's load average was 60 or more.

| Seconds until writes are near again, to the next half | `e6eafbd` | With stand-ins | And with short promises (`1e2ee1b`) |
|---|---|---|---|
| A log of 1 MiB | 14.0 | 1.5 | 1.0 · 1.0 · 1.0 |
| A log of 400 MiB | 26.5 | 1.5 | 1.0 |

`roost bench site-loss --rate 1000 --orphans 500 --slow-links 0` ran once on each, in two metros of four sites with two nodes each. The load average was over 100, so
even a calm second's p99 was 7 to 23 ms, and this shows nothing about the 10 ms target. At 3,000 requests/s that noise hid the difference in the p99.

| Near writes' p99 in each second, ms | `e6eafbd` | `1e2ee1b` |
|---|---|---|
| The neighbours' objects | 73 to 96 for 14 s | 79 for 1 s, then 10 to 18 |
| Objects beside the lost machine | 74 or more for 14 s | 109 or more for 2 s, then 8 to 15 |
| The lost site's objects | 72 or more for 17 s | 90 or more for 2 s, then 9 to 20, but for two seconds at 85 and 91 |

## What went wrong

The stories found each of these.

- A member that had been dead for 0.9 s was not yet silent, and so was taken back as soon as its stand-in had entered.
- A stand-in on its way out was begun a copy: twelve copies, where a restart should cost none.
- When the member returned while the distant one was dead, the shard waited for the stand-in's rows, though three whole members ran.
  The one that returns now counts among the three.

## What is left

- From reading, and not reproduced: a member that made way and has returned counts as a third whole copy. If it lags while another voter is overdue, a repair takes its
  place and it drops its rows. Writes then rest on two whole copies until the repair ends, so losing them takes that voter's disk and both of those.
- A shard has one stand-in at a time, since a membership has room for one learner.
- A repair that restores a lost copy takes that room. The member that made way then needs a copy if it returns.

## A false alarm

Seed 830055913 at `9b590ed` failed the check that three whole members hold the backed entry. The check took the highest that any node reported, and that was a tombstone's:
a learner that had just been dropped, at entry 446, where the leader's was 440. No vote, trim or restart rests on a tombstone's figure, and a copy overwrites it. A model that had not written the change read it, and agreed.
The check now leaves tombstones out. The other check, that any two losses are survived, had passed.

## Since 0.3.0

[None is started any more](no-more-stand-ins.md).
