# Placement, as tuned at `193d4183`

These details left the manual when it was [shortened](../short-manual.md). The code has the present values.

## Birth

The object leaves at once if its shard in the chosen site has just been seen to commit, as it usually has when that is the caller's site. Otherwise that shard
is asked, and the object's next requests wait for the answer, for 0.7 s at most. The caller's site is told when it leaves. After that wait it serves where it is, as one of over 16 KiB does while it is copied. If the shard is silent for 15 s, the object stays until demand moves it.

Only that one request goes so far. If it is an owner read, a refusal or a write that changes nothing,
it **reserves** the id for the caller's site, and later requests from that metro are near. A reserved
id still reads as empty, is in no export and no `roost list`, and is born by the rules above. If a message
is its first write, it is born where it is reserved.

| A reservation | |
|---|---|
| Is not made | By snapshot reads, watches or malformed calls; for an `@site` id; or if the registrar is near enough for a local write, and is not wide. While the caller's site cannot commit, the id stays where it is. |
| Is exclusive | It is as durable as an object, and its registrar never takes it back. So while its site's shard is out of reach, so is the id. |
| Follows its user | It moves at once to a caller over 7 ms away, unless most of its recent calls came from nearby. After three such moves it follows only demand. |
| Ends | With the first write that stores anything. Or it is handed back to the registrar 4 to 5 minutes after its last use, or when its idempotency keys have expired. |
| Is rate-limited | A node grants, renews or moves 1,000 a second, and none for 5 s after its network was full. Beyond that a request is answered as usual, and the next goes to the registrar too. |

## Wide shards

| | |
|---|---|
| A metro is | Sites within 150 km or 4 ms of each other. |
| Their anchors are | The nodes of the half of the sites where a first write is quickest on average, 256 at most. That is settled once: nodes that are added later become members, but get no wide shard of their own. |
| A cluster gets them | As it is founded, or by itself once it has three metros and has had its `roost finish-upgrade`. The slots then move, which has ended when `roost_slot_moves_total` stops rising. Meanwhile `roost list` may ask you to try again. |
| Objects | Leave them at birth, even for the anchor's own site. Releases and secrets stay, as the ledger does, and those that are older than the wide shards move in by themselves. |
| With too few metros up | They take a third member in one, and spread out again afterwards. |

## Following demand

The owner counts where writes and owner reads come from. Snapshot reads and watches never count, whoever
answers them.

An object belongs where its requests cost least. A request's cost is its round trip, with the commit if it writes, and
up to 40 ms more for its risk of taking 10 ms. So a sale goes where most of its buyers are answered within 10 ms.

| Demand | The object |
|---|---|
| Gathers elsewhere: two thirds of it come from a place that is served badly | **Follows** it after 1.2 s, once that place is three requests ahead. If demand has been mixed, it must be up to 32 ahead. |
| Is a rush: twice as many requests as have lately come from all other places | Follows as soon as requests from the farthest site could have come too. A new or idle object needs three requests. |
| Swings back before a move has paid for itself | Ignores such swings from then on, until none has come for forty times their length. |
| Is spread over a metro | Goes to its **centre**, if that saves 0.25 ms a request. |
| Is scattered, with no majority anywhere | **Settles** at the cheapest site, after 48 requests, and again only to save 10 ms a request. |

A node's **load** is part of the cost. Once its driver or a shard thread is half busy, or work waits over 0.4 ms for it, it tells the nodes within 7 ms.
No object of theirs then moves to it for a saving under 2 ms, until some seconds after the load ends. If its wait is twice a neighbour's, its busier objects move there, a few at a time.
An object stays if it would fill the neighbour as much, or if all its requests enter at its own site. Slow links move no object: its
shard changes its leader instead.

A node that is full hands **whole shards** to their other members within 7 ms. That copies nothing, and pinned objects go too.

| | |
|---|---|
| It is full | Once a shard has been behind for 0.6 s with a thread 40% busy, or its rounds have taken 3 ms for 2 s |
| A shard goes | To a member whose thread is under 70% busy, and which will then have at most 80% of the work that this node has now. One goes at a time. So the shard of an object that would fill any node stays, and the others go |
| It returns | When its work fits into 60% of what filled the node, or after 5 minutes |

`roost_shards_spread_total` counts them. None goes until `finish-upgrade`.

After two moves in quick succession, an object only follows demand, and does not settle, for 30 s. A node begins no move of its own
while it is copying 32 objects.

When a site gains or loses a node, objects that now belong on another of
its nodes go there as they are used, 50 a second from each node at most.

## What a move does

An object of under 16 KiB that goes to its users, or of under 64 KiB that follows them, skips the first step once its target has been seen to commit, unless it is confined.

1. The source invites the target, and copies the rows in paced pages while it goes on
   serving. Rows that change meanwhile go beside them. Small rows go at about 120,000 a second, so that they fill no thread.
2. When the target has committed every chunk and little has changed since, one log entry removes
   the object from the source and records the last changes for the target.
3. The target commits the record and serves. Requests that reach the source follow the record. The
   source tells every site that has lately used the object where it is, and others learn from their
   next reply.
4. The source tells the registrar, and drops its forwarding pointer a minute later.

## First writes beside wide shards

| First write to a plain id, p50 and p99 in ms | Ordinary registrars | Wide |
|---|---|---|
| `world-30` | 130, 155 | 194, 244 |
| `rough-30` | 105, 253 | 83, 158 |
| `rough-240` | 107, 189 | 101, 166 |

These figures are from the simulator's example `first_writes`, on idle clusters.
