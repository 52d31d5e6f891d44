# Replication, in detail

This is how it worked at `adbfe750`, when these details [left the manual](../short-manual.md#the-second-cut). The code has the present values.

## Writes

The leader gathers all writes of one batch into one log entry. It sends entries without waiting for earlier ones, and an entry commits when any three members have synced it.

A new entry goes at once to the two followers that have lately been fastest, and to the other two in a later batch. If the commit is late, all four get it.
A busy shard sends every entry to all its near followers, since its node is sending them packets anyway.

## The provisional reply

The gateway holds the provisional reply until three confirmed voters, in three sites, have synced its entry in the entry's own term. If reports are lost, the leader's own notice releases the reply. That follows the commit within 2 ms, or within 20 ms if all four followers report.
For a far gateway, and while a member is being replaced, the leader simply replies after its commit.

## Owner reads

An answer that logged nothing waits for a quorum check, like Raft's ReadIndex, which the code calls a *roll call*. Two followers must acknowledge a message that was sent after the turn.
No other leader had been elected by then, whatever any clock says. So an owner read costs a round trip to the second-nearest member, and no sync.

All reads of a batch share one check, and a new entry serves as one. A nearby gateway hears the followers itself, so its reads take three hops as well.

A write waits for one before its turn counts if it goes by the time, and no other clock bears that out.

## Catching up

A follower that is behind catches up from the leader's log, of which up to 64 MiB is kept. Beyond that it gets a **copy**: one stream that interleaves the shard's rows with newly committed entries, so that no log piles up behind it.

Copies are paced, and resume after a restart or a change of leader unless the log since their last piece is gone.
If writers outrun a member that is catching up, they are slowed, and then get 429. Nobody waits for a silent member.

## Leases and failover

A member that hears its leader **promises** neither to vote nor to stand for election for a while. The leader's **lease** is a little shorter than two followers' promises, and proofs of a snapshot's freshness rest on it.
A member never shortens a promise, and after a restart it assumes the longest.

A failover waits for the promises to end, even if the old leader refuses connections, since that proves nothing. With near members it takes about 250 ms in a busy shard. An idle shard saves heartbeats, and takes about 900 ms.

Elections use pre-votes, so a member that was cut off returns without one. Among equally complete logs, the winner is the first in the shard's **succession**: the anchor's site, then the near sites, then the far ones.
Each of a node's shards prefers a different neighbour, so they spread out.

Slow links delay an election and do not prevent it. A member whose backers all answer late gives the others 1 s to elect first. Nobody stands on a quorum whose round trip is longer than a lease, 800 ms, since that could not serve. A recovery needs no lease, and waits for slower voters too.

A leader hands over to any up-to-date member that is ahead of it in the succession. It pauses its turns until the successor has everything, and then releases the followers from their promises.
Requests wait a few round trips and none fails, but effects in flight run again. `roost drain` uses the same steps.

## Leading from next door

In a small metro, the way round a slow link can take 10 ms by itself. So each leader works out what share of its requests each member would answer late.
If another would do clearly better, it hands over until the links heal. Nothing is copied. A site that has lost its links to its two nearest neighbours is often late whoever leads.

## A node that limps

A node **limps** if it answers but keeps stalling, as when it is paused, starved of CPU or restarted again and again. The leaders that it follows judge that, by comparing its delays with their other followers'.
It then hands over every shard, and stands for election only if no other can win, until it has been steady for some seconds. It is still a member, and `/healthz` does not change.

A node that is late because of its own work does not limp, since the work would follow its shards. One whose checkpoints have held up writes for 10 s does.

## Restarts

A node cannot tell that its disk is old, so no restart is trusted. Each start is a new **incarnation**, whose votes and acknowledgements do not count until it is **confirmed**: it has synced an entry
that names it and that was committed without it. That takes a heartbeat and a commit, plus any catching up.

A node that gets SIGTERM makes a **clean stop**. The other members, its *attesters*, record that, and it syncs their receipts. If it finds no leader when it returns, it is confirmed once more than half of its attesters vouch for it, and at least two.
If only two do, a third member must answer as well, since it would know if both had been declared lost. An attester must have stayed up, and vouches for one incarnation only, so an old copy of the disk does not pass.

Nobody can attest a stop during a change of voters. A stopping node waits 0.7 s for such a change to end, and otherwise its stop counts as a crash.

## Recovery

When fewer than three members are confirmed, as after a power cut, the shard **recovers**. A candidate wins only if all of this holds:

1. **Every voter that its log names has voted, unless it is fenced or left out.** During a replacement that is the old five and the new, unless one of them
   knows that the change has ended. Nobody votes for a shorter log than its own.
2. **At most two of any five are fenced, left out or emptied.** A member counts as emptied from when it has no log until it is confirmed, whatever
   it has been sent meanwhile. So does a removed member's **tombstone**, whose log never ends before the removal: it holds a copy's earlier entries aside until they reach that.
3. **Its log reaches the shard's landmark**, as it and each voter know it. A **landmark** is a committed entry that is noted in `charter.json`,
   outside the data. A member notes one within half a second of a change of voters, and every fence brings one for each shard.

The same incarnations then sync its first entry. If one restarts first, recovery begins again.

The winner has every committed entry:

| Its log names | Why |
|---|---|
| Today's voters | Three of them synced the entry, and at most two are bad. By rule 1 the third has voted, and not for a log without it. With three bad disks, none of them old, rule 2 refuses. |
| Earlier voters | Three of those synced the change that ended their time. One that still has it refuses by rule 1, and one whose data is old or empty by rule 3. If one was fenced since, the candidate either waits for it or has heard of the fence, and so of a later landmark. So all three would have to be bad. |

A shard is founded by the same steps, from the disks that `roost init` writes. An empty disk never founds one. Every founder syncs the first entry, so an intact, empty log shows that nothing was lost, and while the shard's node is joining, rule 2 counts only the fenced.
Nothing enters a shard before its node has joined, so a joining node can abandon shards that do not start, and found new ones.

## Fences

`roost remove` and `roost declare-lost` both end in a **fence**: no node accepts the fenced ones again, and recoveries do not wait for them. It cannot be
undone, so the command first asks every node about every shard. A shard that serves without the nodes passes. Any other must show that:

- **Three voters of every five remain**, which answer and have not been emptied. One of them has all the rows.
- **One of their logs reaches the latest entry** that any node that answers knows to be committed.
- **Those are surely today's voters.** Either three of them are confirmed, or fewer than three other nodes of the cluster are silent, since a later quorum could hide among three.

Both sides of a partition cannot pass, since only one has three members of a shard.

Two commands could each pass alone and be unsafe together. So each first leaves its **plan** with every node that answers, and counts only on those. One node, the plan's *decider*, turns the plan into the fence.
The later command ends the earlier plan there, or counts its nodes as fenced if the decider is silent. Both may fail, and can be run again.

## Recovering without a node

`roost recover --without NODE` ends in a **waiver**. That names the shards which wait for those nodes alone, and the incarnations of their other voters.
Only those incarnations may recover without the nodes, so after the next power cut the shards wait again. Each node that is left out counts as a bad disk.

The command makes a fence's check, but only for those shards, and however many nodes are silent elsewhere. Three voters sync each change of voters, so those that remain can all have missed one only if three count as bad.

The node may only be cut off, so the waiver also moves each of its shards to a new **generation** of terms, above all that came before:

| Rule | Without it |
|---|---|
| A member enters the generation as soon as its `charter.json` or a peer tells of it, whatever its data says. | Two old disks could form a quorum with the nodes that were left out. |
| It is then unconfirmed, and forgets the clean stops that it attested. Only an entry of the new generation confirms it. | It could vouch for an old disk, or answer from rows that the shard lacks. |
| It acknowledges no entry that it has not compared with the leader's. | A fork would go unseen. |

If too many of the other disks were old, the shard may lack entries that the node has applied. When the node finds that out, it stops, and its next start sets its data aside.
It cannot tell whether its last entries were committed. So before it takes anything from the new leader, it waits to hear of the waiver, and saves every write that no witness had.

## When entries are lost

More than two bad disks can cost a shard committed entries. If one of those sent or received a record of the channel, the shard may hold an object that has left, or take a used id for a new one.
**A shard that has forgotten a record which another remembers does not serve.** The channel's numbers show it: the other has received more than this one has sent, or has had more acknowledged than this one has received.

| When | Who compares | If they differ |
|---|---|---|
| Before a fence or a waiver | The command, for the logs that would be left | It refuses. An absent member can still make the shard whole. |
| After a recovery, or whenever fewer than three voters have run since the leader last saw the shard serve | The leader, in an **audit** of every other shard | The shard stops for good. |

A shard serves once every other has answered its audit, has passed its own if it needed one, and knows of no shard that the asker does not. So one that is stopped, out of reach or has gone back keeps all recovering shards waiting.
`roost recover --without-audit` ends that wait, and the shard then serves what its disks hold. `roost recover --without` does so only for shards of which most members are silent.
Either way it exchanges nothing with a shard until that has answered, so that no new record can take a lost one's number. Each answer sets a new password for its records, chunks and acknowledgements, so none from before is heeded.
A shard also stops if an object arrives whose copied rows it has forgotten. Lost writes that no other shard has heard of go unnoticed.

## Repair

A shard wants a working node in each of the five sites nearest its anchor. Its leader replaces a member that has been silent for 10 s, or is no longer among the nearest, one at a time and by joint consensus.
It takes up to 4 s to rule out spares that are silent too. The new member first catches up as a learner, and is confirmed. Meanwhile, if fewer than three near members run, commits wait for a distant one.

Repair adds no member outside the sites that the shard's objects are confined to, and none with another time. It avoids nodes that keep failing or are short of room. With no spare node, a shard runs on the members that it has.

## Limits

A shard survives two bad disks at once, and a disk counts as bad until its node is confirmed again.
A former member's disk counts too if its whole folder was restored from its time as a member, or if it was lost within half a second of a change of voters.

Three members that are down or unconfirmed stop the shard. Unless a clean stop is vouched for, it then needs all five, or an operator. So two crashes while a third member is dead are an outage, and so is any restart while two are.

A failover takes two syncs in a row, and a write a third. With disks that need half a second for each, or by a detour of over 300 ms, it can miss its 5 s.

## Tests

`cargo test -p roost-raft` runs stories and random faults against bare shards, and `SEEDS=0..1000` runs more. The tests of `roost-check` check models of the commit in three hops, clean stops, recovery and waivers.

## Other limits

- If a loss leaves a shard fewer than three near members, its writes go through a distant one for about 14 s plus the time of a copy.
- A shard whose quorum needs a link of 800 ms or more holds no lease.
