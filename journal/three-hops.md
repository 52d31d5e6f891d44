# Commit in three hops

## The problem

A neighbour's write crossed four links: to the owner, to two followers, back, and back to the gateway. The third
crossing only tells the leader what the followers could have told the gateway. A first trial had them do so, and took
thirty separate machines at half of peak from a p99 of 10.7 ms to 9.1. But it left out refusals, changes of members and late
members, and one seed found that the leader went on proving an older version fresh. A client now learns of a commit before
the leader does, and everything that took the leader's commit index for the truth has to be looked at again.

## The protocol

1. The leader asks two followers to **report** to the gateway once they have synced the entry that a reply rests on.
2. When its own copy is synced, it sends the reply as a **provisional** one, in place of the usual reply. That names the
   shard, the term, the index and the five voters, and counts as the leader's own report.
3. The gateway answers once three of those voters have reported that index or a later one, in that term.
4. When the leader sees the commit, it tells the gateway too, in a packet that goes anyway if one does within 2 ms.

If the commit is late, the other two followers are asked as well. If a report is lost, the fourth step replaces it. If the leader's
own disk is late, three followers commit the entry and the usual reply goes.

| Rule | Without it |
|---|---|
| A member reports only what it has synced | A crash loses an answered write |
| …and only what it knows to be the log of its term's leader | An old leader's entry is taken for the new one's, at the same index |
| …and only once it is confirmed | A member votes for the next leader, comes back with an old disk, and helps the last one to commit |
| The gateway needs three reports | The other three elect a leader without the entry |
| …from different members | The same |
| …who are among the voters that the reply names | A learner counts, and the same follows |
| …each made in the reply's term | The entry was replaced, and the reports are of its replacement |
| …and reaching its index | An earlier entry's reports pass for it |
| No provisional reply leaves while the membership is joint | Three of the new five have it, and three of the old five elect a leader |
| A reply that logged nothing needs the lease, as it leaves | A deposed leader answers a read |
| An owner read sees uncommitted writes, and waits for them | It misses a write that was answered |
| A proof of freshness is dated from the oldest uncommitted entry | A snapshot is older than 2 s by up to a lease |

## Why it is safe

**The gateway applies the leader's own rule.** A report says what an ack says: this member was confirmed, was in term
*t*, and had synced the log of *t*'s leader through *i*. The entry at *i* is of term *t*, since a leader serves only once its
first entry has committed. When the provisional reply left, a quorum of the named voters was all that the leader needed.
So three reports are three acks on which it would have committed, and Raft's argument never uses the leader's
*hearing* them. It uses only that each of the three had the entry before it voted in any later term.

- **P1.** Voters are in five sites, so the entry is synced in three. Every later election needs one of those three, who
  refuses a log without it. That holds if the leader is deposed *between* the reports: a member that has voted is in a later
  term, and can no longer report in this one. If fewer than three got in first, the gateway never answers, and sends the
  request again.
- **Changes of members.** A candidate whose log lacks *i* goes by a membership from before *i*. That is the named one,
  or the joint one that led to it, and either needs a quorum of the named five. Any earlier one was followed by a committed
  entry that the candidate would lack. Memberships after *i* are only in logs that have *i*.
- **P7.** An unconfirmed member does not report. A report from an incarnation that has since ended was true when it was
  made, like a late ack, and the gateway counts a node once. The entry that confirms the next incarnation is made later, by a leader
  that has *i* if three ever report it. A recovery takes the most complete log of all five, and with two bad disks one of the three is left.
- **P2.** A write's answer depends only on the log through *i*. A read runs on the leader's newest rows, committed or not,
  and waits for the last write that it saw. It always did, so reads of a hot object are no slower, and from a neighbour they take the
  shortcut too. The lease is checked after the turn, so no later leader had answered anything before the read began.
- **P3.** A provisional reply reaches a gateway, as the request did, and no client. Messages, effects, snapshots and the records of a
  move still wait for the leader's commit.
- **P4.** No gateway can know of an entry before it is sent. So while a shortcut is in flight, the committed rows were the newest
  when the oldest uncommitted entry was made, and a proof runs from then. It is usually 2 ms shorter. The trial withheld proofs after 40 ms instead, which needs a
  constant and a margin. A session's minimum version that the committed rows lack sends the read to the owner, where it is an owner read.
- **Moves and exports** are entries of the same log, after every entry that has been sent. `roost list` reads committed rows, so it
  waits until their date has passed the start of its request.

The joint membership could have been sent to the gateway too. It lasts for one commit, so the leader's reply does instead.

## The model

`cargo test -p roost-check --test three_hops` checks the rules with `stateright`. There is no network in it: any member may take any prefix of any
leader's log at any time. Elections, confirmations and recoveries are single steps, and leases are taken to work. It is a
model of the rules and shares no code with the core, which the simulator's five planted bugs are for.

| Bounds | States |
|---|---|
| Three terms, two writes | 156,686 |
| Two terms, a crash before or after a sync | 265,468 |
| Two terms, three restarts, two old disks, a recovery | 208,659 |
| Two terms, one member replaced | 1,042,222 |
| Only with `--ignored`: three crashes; three terms and two restarts; a replacement and a restart. The first two were cut by one for a while, to save time. All three pass, in 18 minutes on a busy machine | 5,411,985; 17,314,623; 19,993,854 |

Each of the twelve rules is then removed in turn, and a promise breaks within ten steps. The first model followed every member's
reports in every term, and none of its three checks finished in 40 s. It now follows one answer.

Each planted bug has a story that catches it. Three hundred random seeds found two of them unaided: an answer on two reports in 2 seeds, and reports
of another term in 3. They missed the other three, so passing seeds says little about those rules.

## What it gains and costs

All in the simulator (`simulated_sale`), which here charges nothing for CPU. "Off" is the same commit with no gateway counted as near.
Dots separate seeds. In a metro where every hop takes 1 ms, a local write takes 2.6 ms, and a neighbour's request took 4.6 to 4.8.
The stories now hold its writes, refusals and reads within 1.4 ms of the local write, jitter included.

| | | Near write p50, ms | p99 | Packets a write | Syncs | Wake-ups |
|---|---|---|---|---|---|---|
| `world-30`, 6,000 requests/s for 6 s | 059df00 | 3.5 · 3.5 · 3.5 | 8.6 · 9.1 · 7.2 | 11.9 · 12.0 · 11.9 | | 22 |
| | Off | 3.4 · 3.4 · 3.3 | 7.3 · 7.9 · 6.9 | 12.1 · 12.4 · 12.2 | 3.9 | 22 to 23 |
| | **On** | 3.1 · 3.1 · 3.0 | **6.1 · 6.9 · 5.0** | 13.2 · 13.5 · 13.3 | 4.1 | 24 |
| `world-10` at peak, for 1 s | 059df00 | 4.1 | 6.5 | 5.7 | | 6.9 |
| | Off | 4.7 · 4.7 · 4.9 | 7.2 · 7.2 · 7.4 | 3.50 · 3.72 · 3.79 | 0.93 to 0.97 | 6.7 to 6.9 |
| | **On** | 3.7 · 3.8 · 3.9 | **5.3 · 5.3 · 5.4** | 3.59 · 3.87 · 3.99 | 1.00 to 1.02 | 6.8 to 7.0 |

So it costs 9% more packets while links are quiet, and 3 to 5% at peak, where they are paced and reports share packets. Against the
release the p99 is 0.70 to 0.76 on thirty sites, and 0.81 on the one seed at peak. At peak the owner reads' p99 fell from 5.5 to 5.9 ms to 4.5 to 4.6.
On `rough-30` at 4,000 requests/s for 12 s, the near writes that avoidably missed 10 ms fell from 7.8 and 8.2% to 6.0 and 4.0%.
It has not been timed on real processes: the one machine that it ran on was overloaded.

## The parts, switched off one at a time

Commit `e2f96ce` has each, chosen by a `ROOST_*` variable. Links were not yet paced. The loads are those above.

| Variant | Result | Kept |
|---|---|---|
| The fastest two followers report, not the best placed (`STEER=0`) | p99 4.86 against 4.59 ms at peak, and no different on quiet links | The best placed |
| No shortcut for a read or refusal whose entry has already been sent (`SEALED=0`) | 0.15 and 0.19 fewer packets at peak, but owner reads' p99 is 4.39 and 5.05 against 3.98 and 4.09 | The shortcut |
| A late commit does not ask the other followers (`ASK_ALL=0`) | The writes' p99 did not move in six runs, so we removed it. Then the story of a link that turns slow failed: that write took 15.3 ms, and takes 13.3 with it | Asking |
| The leader's word waits 0.5, 5 or 20 ms for a ride (`LAZY`) | On quiet links 0.08 more, 0.12 fewer and 0.35 to 0.38 fewer packets. At peak 20 ms saves none, since a ride soon comes | 2 ms, which is what a lost report costs |
| Only where 0.6 ms is gained (`GAIN=600`), or the write would take over 4 ms (`FLOOR=4000`) | 0.12 and 0.24 fewer packets, the same p99, and a median 0.08 and 0.27 ms worse | From 0.25 ms |
| A bias towards the usual two, or towards the gateway itself (`STICK`, `PACKET`) | Nothing | Neither |

## What went wrong

- A read of a hot object gained only half of its hop at first. The leader puts off its own sync until the acks are due, and the provisional reply waited for that.
  A shortcut now brings the sync forward. A story found it.
- Choosing followers for a gateway can choose one whose link has just broken. That costs one late commit, as it does with the fastest two.
- We expected placement to gain from counting three hops in a write's cost. On three seeds of `rough-30` it missed 10 ms on 4.5, 2.3 and 1.8% of
  near writes, against 4.1, 1.8 and 1.7% with four, so it still counts four.

## Not built

- **A third reporter always.** It would hide a late member entirely, for an entry, an ack and a report more. Sending to
  [all four](two-followers-first.md) has not paid before.
- **Lazy acks** for entries that only gateways wait for. Any later read at the leader waits for those acks. A quiet link has no packet for them
  to ride on, and a busy one is paced already.
- **A gateway that asks** for the leader's word when a report is overdue. It would save the 0.35 packets above on quiet links, and nothing at peak.
