# A slow machine gives up its work

## The problem

A node that was starved of CPU kept every object, and `roost status` said healthy. One that paused for 50 ms in every 200 handed over after 7.6 s, and kept its clients. Two rules had each seen a part: leaders counted [stalls of 15 ms or more](limping.md), and a [starved node](starved-leaders.md) gave away one shard at a time, but never its only busy one.

The roofline is the cluster without that machine: the control's p99, while the others have room. Until the machine is found out, every request that meets it is late.

## The rule

A round is late by the time that the driver had work and no processor. A node's **wait** is the stall of the round that an input meets, on average: 12.5 ms for those pauses, and a millisecond or two for a quarter of a core. A node is slow if all of this holds:

| Condition | Without it |
|---|---|
| Its wait is 0.5 ms or more in each of three spans of 0.6 s | One stall or a short burst would move shards |
| That is four times the worst span of most neighbours | A noisy cluster would have one loser or another all the time |
| Its stalls, as a share of its work, are twice theirs | Where all are starved alike, the hot shard would go round. Only a busy node has long rounds |
| Its own threads use under 70% of its cores | The busiest node would shed everything because it is full |
| A neighbour is calm, and at most a third are slow already | The remedy would feed a collapse |

Nothing is sent until some node is late. Its neighbours then wake every 10 ms, since an idle thread sleeps through a pause.

It then **limps**, as a node does that its leaders accuse, and every limp now has the same effects. The node hands over all its shards. It announces itself as a drained node does, so peers stop using it as a relay or a holder of copies. Leaders rank it after every other near follower. While a neighbour is calm it fails `/readyz`, and names up to three in each answer.
It is well after 5 s without a sign. That doubles, up to 160 s, if it relapses within a minute.

The balance's own rule for starvation is deleted. **The leaders' verdict stays,** against our plan of one rule: a node cannot see its own cuts and restarts, nor pauses that come less often than every 0.6 s.

## Options for the clients

| Option | |
|---|---|
| Refuse with `elsewhere`, as a full door does | A client with one gateway would get errors in place of slow answers. |
| Clients poll `/readyz` | A request a second from every browser, for a rare event. |
| **Serve the call, and name neighbours in the answer** | Chosen. It costs a well node one load of a pointer. Probes get the header too, so a client stays away. |

## Figures

Dilated, near writes' p99 in ms for each second from the onset. One run each, with seed 1, on cores that compilers shared. One metro at 100,000 requests/s, with one slow link that changes.

| The busiest node is | Before | Now |
|---|---|---|
| Well | | 6.2, 5.9, 5.7, 5.8, 6.0 |
| Starved | 20, 21, 22, 21, 26 | 19, 21, 6.2, 6.1, 5.9 |
| Paused | 56, 58, 57, 57, 58 | 56, 49, 6.2, **11.5**, 6.8 |
| Paused, with no slow link | | 58, 58, 5.8, 6.1, 5.5 |

The 11.5 misses the target of 1.5 times the control. It did not come back without the slow link, and was not traced.

At full size, with seed 31, the starved node was offered far more than it could do: 2,802, 1,466, 1,180 and then 9.8 ms. That seed's control is 8.6. Only that node limped, and every answer was right.

On real processes with a core each, at 2,800 requests/s, by the study's script, whose clients never leave. One run each. The p99 is that of the median second from 15 s on, of other sites' writes to the slow node's objects.

| The node's core has | It limps after | p99, ms | |
|---|---|---|---|
| Nothing else | Never | 10.0 | The machine was noisy: it was 6.1 in the first seconds |
| One spinner | 2.0 s | 6.9 | **It took its shards back twice in 30 s,** since with no work it looks well |
| Three spinners | 2.0 s | 7.6 | |
| Pauses of 50 ms in 200 | 1.6 s | 7.1 | |

Clients that stayed with it saw 12, 19 and 55 ms.

The handover, the clients and the relays were not timed apart.

## What is left

- **The first two or three seconds are as bad as before.** A node that is hundreds of times as late as its neighbours could be judged after one span.
- Only the driver is timed. A machine that starves just a client thread goes unnoticed.
- Open watches stay with the slow gateway.
- A driver that waits to be woken by a packet cannot see how long that takes, unless a timer falls due meanwhile.

## Health

`/healthz` passed in two cases in which a node could not serve. A new node had yet to fetch the app. And a node that had been replaced in all its shards found nothing wrong with any, even through a cut. Both now fail. The app counts only until the node has first had it, or one tenant's deploy would take every node out of a load balancer.
