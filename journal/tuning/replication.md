# Replication, as tuned at `193d4183`

These details left the manual when it was [shortened](../short-manual.md). The code has the present values.

## Writes

The leader gathers all writes of one batch into one log entry, which holds changed rows, not requests.
It sends entries without waiting for earlier ones, and an entry commits when any three members have
synced it. All that a node has for a peer, across every shard they share, goes in one packet, and all
that it logs goes in one sync.

A new entry goes at once to the two followers that have lately been fastest. The other two get a
batch every 20 ms. If the commit takes longer than usual, by 0.75 to 2 ms according to the link's
jitter, all four get it and the late follower loses its place. So when a link turns slow,
the writes in flight pay that wait and one more round trip. Later writes pay only the extra distance to the next-nearest site.
`roost_late_commits_total` counts those waits.

From about 250 requests a second that come from other sites, a shard's followers **race** instead. Each that is within 5 ms of the second-fastest gets every entry and roll call at once and
reports to the gateways, and the first two count. So busy a node sends them packets anyway. On a quieter shard three race for a request that spends 4 ms or more on the
network, since a second try would come too late. A full network ends all races.

The leader's own copy is not needed until those two have answered. So it waits, for under 3 ms, to share a
sync that the node has to make for another shard. It does not wait if a gateway's write is expected to take 6.5 ms or more.

## Commit in three hops

| | |
|---|---|
| When | The gateway is within 20 ms of the leader, and would gain at least 0.25 ms. Otherwise, and while a member is being replaced, the leader replies after its commit. |
| Which followers | The two through which the slowest of the waiting gateways hears soonest, and all that race. |
| A late follower | The other two are asked as well, once the commit is late. |
| A late report | The gateway goes by the leader's own notice, which is sent at most 2 ms after the commit. |
| Snapshots | A client may see a commit before the leader does. So a proof of freshness runs from when the oldest uncommitted entry was sent. |

## Owner reads

An answer that logged nothing, such as an owner read, waits for a **roll call**: two followers must acknowledge a message that was sent after its turn.
No other leader had been elected by then, whatever any clock says. So an owner read costs a round trip to the second-nearest member, and no sync.

All reads of a batch share one roll call, and a new entry serves as one. It goes to the two fastest followers, and to all four once it is late, unless the network is full.

A nearby gateway hears the roll call's answers itself, so its reads and refusals take three hops as well. The leader sends it a provisional reply at once, and asks the two
followers that are best placed to tell it that they are **present**: confirmed, and still in the leader's term. The gateway holds the reply until two have said so
of a message that was sent after the turn. If the turn saw an uncommitted entry, the gateway also waits for that. The conditions and the fallbacks are those of a
commit in three hops. It begins with `finish-upgrade`, and stops while the network is full.

## Catching up

A follower that is behind catches up from the leader's log, of which every member keeps up to 64 MiB for it. Once it has been
silent for 10 s the leader keeps 8 MiB. Beyond that it gets a **copy**: one stream in which each piece has the entries committed since
the last piece, and the next 32 KiB of rows. So no log piles up behind a copy, however long it takes. A thread of its own reads the rows, so no request waits for them.

| | |
|---|---|
| Pace | About 60 MiB/s of rows from each node for repairs, and 32 for other copies, or less while it has other background work or is starved of CPU (a known issue), shared in turn by repairs, moves and snapshot copies. Entries are not paced. |
| In flight | Twice what the pace needs for the round trip: 256 KiB to 4 MiB for each shard. A receiver takes no more while a checkpoint runs and the next is due. |
| Resuming | A copy goes on from its last piece under a new leader, and after its receiver restarts or falls silent. |
| Slowing writers | While a member answers but is behind, the shard may write 32 MiB, and after that 1 MiB/s plus half of what the member takes. Requests beyond that wait, and then get 429. |

Nobody waits for a member that has been silent for 1 s, or has taken nothing for 10 s. `roost_copies_begun_total`,
`roost_copies_resumed_total` and `roost_writers_slowed_total` count what happens.

## Leases and failover

A member that hears its leader **promises** neither to vote nor to stand for election for a while. A failover has to wait for those promises
to end. The leader chooses their length, and names it in each message.

| | A busy shard | An idle one, a full network, or an overworked leader |
|---|---|---|
| Promise | 230 ms, plus three times what a commit takes, a quarter of the node's recent stalls, and twice its longest recent round; 900 ms at most | 900 ms |
| Heartbeat | every 50 ms, to a follower whose promise no entry has renewed | every 200 ms to the two fastest followers, and every 600 ms to the others |
| Failover, with near members | about 250 ms | about 900 ms |

A shard is busy from about 20 requests and entries a second. The **lease** lasts eight ninths of the promise, from the sending of a message
that two confirmed followers acknowledged. Proofs of a snapshot's freshness rest on it. It outlasts two lost heartbeats, or a link that slows to 200 ms. A member never shortens a promise that it
has given, and after a restart it assumes the longest. A leader with no quorum steps down after 1 s, and a silent member is replaced after 10 s.

When a leader dies, its followers all ask for **pre-votes** 30 ms before their promises end. As each promise ends, its member backs the candidate with the
most complete log, and among equals the first in the shard's **succession**: the anchor's site, then the near sites, then the far ones.
Each of a node's four shards starts with a different near site, so they spread out. A pre-vote does not raise the term, so a member that was
cut off returns without an election. A follower that was held up itself gives its leader 50 ms more.

A vote counts once the voter and the candidate have both synced its term, which they do side by side. Neither gives up on the election before its own sync has ended, and each then waits longer
by twice what that took. A candidate waits up to 4 s for a member that has just backed it, and its wait for others doubles with each term that elects nobody.

After eight tries, or once a quorum's pre-votes come too late to win a vote, a shard tries only every 0.5 to 1 s, together
with the node's other such shards. They share one packet for each peer, so elections cannot keep a network full.

A leader hands over to any up-to-date member that is ahead of it in the succession. It pauses its turns, and takes no messages from other shards, until
everything is committed and its successor has it all, and then releases the followers from their promises.
Requests wait for a few round trips and none fails. Effects that end meanwhile run again under the successor, as those in flight do. The successor must have been up to date for 0.4 s, and that
wait doubles, up to 30 s, while handovers follow each other. `roost drain` uses the same steps at once.

A node whose disk hangs steps down and falls silent, so its shards fail over.

## Leading from next door

In a small metro the way round a slow link can take 10 ms by itself, while a member in the next metro could answer everybody in time.
So each leader counts where its requests come in, and works out what share of them each member would answer late, by the
slow links that the metro knows of.

| | |
|---|---|
| It hands over | If slow links make a further 5% of requests late, and another member would answer that many more in time. Nothing is copied. |
| The new leader stays | While the slow links still delay the usual leader, unless a third member is 5% better still. |
| It hands back | As soon as the links have healed, if the usual leader has room. |
| Nothing happens | For jitter, a busy peer, an overworked leader or a full network, or a slow link that a detour bypasses in time. |

A site that has lost its links to its two nearest neighbours often cannot reach any member in time. Its requests are then late, whoever leads.

## A node that limps

A node **limps** if it answers, but keeps others waiting again and again: it is paused, starved of CPU, cut off or restarted. The leaders
that it follows judge that, since they ask it something all the time.

| | |
|---|---|
| A lapse | How much longer an answer took than the one before, counted from 15 ms up to 500. A restart counts as 500 ms. So a distant node has no lapses, and a link that turns slow causes only one. |
| It limps | Once most of its leaders, and at least two, find that its lapses add up to 1.1 s more than their other followers'. Lapses fade by half in 5 s, so that takes three long ones, or a seventh of its time. |
| Then | It hands over every shard, is handed none, and stands for election only if no other can win. It still counts as a member, and serves its own clients. |
| It is well again | After 7 to 9 s without a lapse. For 30 s more, 0.7 s is enough for a relapse. |

`roost status` calls it `limping`, and `roost_limping` is 1. `/healthz` does not change.

Work follows the shards, so a node that is late because of its own work keeps them. It is **overworked** while rounds of over 5 ms take a twentieth of
its time, and for 10 s after, unless it is stalled for twice as long as it works. It then does not limp, reports no slow links, and asks for long promises.

## Founding

A shard is founded by the same steps, from the disks that `roost init` writes. An empty disk never founds one. But every founder syncs the first entry, so
one whose log is intact and empty shows that nothing was lost: rule 2 then counts only the fenced, as long as the shard's node is joining. If an empty disk's `charter.json` is old too,
it takes a later shard for new, but counts as emptied there once it hears that the shard's node has joined. A disk that is newer than its `charter.json`
keeps the shards that are missing there, and the node is unhealthy until a peer has told it of them.

Nothing enters a shard before its node is enlisted, so until then the ledger can **void** it, and no node takes part in it again. A joining node whose shards do not serve for 10 s
voids them, and gets new ones once it has found founders that answer. Those may be joining too. The wait doubles with each try. `roost remove` voids the shards of a node that never joined, even one that is fenced already.

## Fences

`roost remove` and `roost declare-lost` both end in a **fence**: no node accepts the fenced ones again, and recoveries do not wait for them. It cannot be
undone, so the command first asks every node about every shard. It refuses, and says what it lacks, unless for each:

- **Three voters of every five remain**, which answer and have not been emptied. A silent member counts as lost. One of those left has all the rows.
  Emptied founders count as remaining while the shard's node is joining and no member has an entry, unless that node is to be fenced.
- **One of their logs reaches the landmark**, which is the latest entry that any node that answers knows to be committed. That is so if three of them are confirmed.
- **Those are surely today's voters.** That is so if the shard serves, or three of them are confirmed. Otherwise one might have an old disk, so
  fewer than three other nodes of the cluster may be silent: a later quorum could be among three.

## Repair

A shard wants a working node in each of the five sites nearest its anchor: the anchor's counterpart, or
else a sibling. A wide shard takes only two in any metro. Its leader moves towards that one member at a time, whether the cause is a dead member,
a node that returned, a node that was added or removed, or a round trip that has changed:

1. The new member joins as a learner, catches up and is confirmed.
2. A joint membership commits, which needs three of the old five and three of the new five.
3. The new membership commits.

A node counts a member's 10 s of silence over all the terms and shards that it leads, and a new leader keeps the
learner that it finds. A member that is slow but answers is kept. Repair adds no member outside the sites that the shard's
objects are confined to, and none whose time is over 10 s from the leader's. With only five sites and no sibling to turn to, a shard runs on the members it
has left.

While a member is dead or leaving, its shard keeps the learner that it has for as long as that answers, and moves to a nearer node afterwards. A node that has
restarted or fallen silent three times, within five minutes of each other, is taken only if there is no other. A joining node chooses its founders likewise.
The only spare keeps its place through 10 s of silence, so its copy goes on.

While fewer than three near members run, commits wait for a distant one. That lasts for the 10 s before a repair, and for its copy.

## Inherited stand-ins

A leader of release 0.2.0 may replace a silent member at once with a sibling that holds only the log: a **stand-in**. This release starts none, and takes over
those that it finds.

| | |
|---|---|
| What it does | It votes, promises and helps to commit. It neither leads nor answers reads, and gives its log to a candidate that lacks it. |
| How it ends | If the member returns within 10 s, the two change places again. Otherwise, or if another member is lost, the stand-in is copied the rows. Other repairs wait for that. |
| Why a write survives two more losses | Its log starts at an entry that three members with all the rows hold, and nobody drops the log after that. It is sent entries only while three such members answer and hold that entry, and at most 8 MiB beyond what they all have. For the second that a loss takes to notice, there may be only two. |
| What an operator sees | `roost status` names it. `status`, `inspect` and `drain` do not count it as a copy. |

## Other limits

- A copy begins again if the shard logs over 64 MiB while its receiver is away, or if its new leader has restarted and no
  longer has the log since the last piece.
