# Placement, in detail

This is how it worked at `adbfe750`, when these details [left the manual](../short-manual.md#the-second-cut). The code has the present values.

## Birth

An id's first request runs at its **registrar**, the shard that keeps its directory entry. An `@site` id's registrar is in that site, so its first write costs no more than any other.
A **plain id**, which names no site, may have its registrar anywhere, and that costs one distant round trip.

The new object then leaves for its site. Its next requests wait for that for 0.7 s at most, and are then served wherever it is. If the site is silent for 15 s, the object stays until demand moves it.

### Reservations

A first request that writes nothing, such as an owner read or a refusal, **reserves** a plain id for the caller's site, so that later requests are near.
A reserved id still reads as empty, and is in no export or `roost list`. It is born by the rules above, or where it is reserved if its first write is a message.

- Snapshot reads, watches and malformed calls reserve nothing. Nor does a caller whose registrar is already near, unless that is a wide shard.
- A reservation is as durable as an object, and moves with its callers. While its shard is out of reach, so is the id.
- It ends 4 to 5 minutes after its last use, or when its idempotency keys have expired.
- A node grants, renews or moves 1,000 a second at most. Beyond that, requests are still answered, by the registrar.

So callers who write nothing can make a cluster hold at most 301,000 reservations for each of its
nodes, each five small rows. Calls with an idempotency key count as writes, since their answers are kept.

## Wide shards

- A plain id's first write waits for a commit between metros. Where metros lie close together, the wide shards' central leaders save more than that costs: the journal has [simulated figures](../tuning/placement.md#first-writes-beside-wide-shards).

Their number doubles as the cluster's size does, up to 256. Part of the directory then moves to the new ones, as a site's own part does when it gains or loses a node. Until `roost_slot_moves_total` stops rising, `roost list` may ask you to try again.
While too few metros are up, a wide shard takes a third member in one. It spreads out again afterwards.

- A slot of over 10,000 entries never moves to another wide shard.

## Load

Load counts too. A busy node passes its busier objects to a quieter neighbour. A node that is full, or starved of processor time, hands the lead of whole shards to nearby members, and takes them back when it has room.
That copies nothing, and pinned objects go too.
While any node of a metro is busy, moves within it for load or towards its centre are rationed to about 10 MB a minute from each node, and a larger object stays where it is. Orders and moves that follow demand are not rationed.
When a site gains or loses a node, objects spread over its nodes as they are used.

A shard runs on one thread at a time. So an object whose calls take a tenth of a thread moves away from other such objects: to another node of its site, or to another shard of its node. That takes about 0.2 s, and keeps a pin.
The same ration applies, so an object that is already large when it turns hot stays in its shard.

## Confinement

Deleting an object lifts its pin and confinement. Its shard still keeps to those sites, and the id stays there, until its stored answers have expired or you `--unconfine` it. Confinement has known issues, and these rules:

- Confine an id before its first write to keep its data inside from the start. Otherwise the files of nodes that held it keep its bytes until they are overwritten, so the order gets 409 `old_bytes`. To go on, add `--accept old-bytes`, or `?accept=old-bytes` to the URL, or call `place_accepting_old_bytes` in Rust. A deleted id is refused only while it keeps an earlier write's answer under an idempotency key. Otherwise it looks unused.

A confined object has no copy outside its sites. Older ones go within a second, or after ten if their node is cut off.

## What a move does

1. The source shard copies the rows to the target while it goes on serving. A small object that is not confined usually skips this step.
2. Once little is left to copy, one log entry removes the object from the source and records the last changes for the target.
3. The target commits that record and serves. The source forwards requests for a minute, and tells the registrar and the object's recent callers.

Between steps 2 and 3 the object needs a path between the two shards, through a third site if need be. Without one it answers with retryable errors.

A move that you ordered outlasts a change of leader. If the object's writers would outrun the copy, they are slowed to half its speed, and writes beyond that get 429.
A move is given up, which loses nothing but the copying, if:

- demand began it and the writers outrun it, since such a move slows nobody;
- its target has another time, or its own is late;
- its target stores nothing for 15 s, or for 4 s at first; or
- timers and messages alone leave 64 MiB of changes waiting.
