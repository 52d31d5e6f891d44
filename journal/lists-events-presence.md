# Lists, events and presence

**Problem.** A watch gives the latest answer, so a chat that watched its last posts could skip some, and only 19 of 100 quick changes were seen. "Ann is typing" cost a write to five disks.
And no object could learn that a user had gone. All three had to keep a class's access rules, bound a slow reader's memory, and share the watches' fan-out.

So each is a watch of one method. Its access rule, the quota of watches, the socket's frames, differences, pacing and reconnects all apply with no second copy of them.

## Following a list

A method returns a page of the list. The client watches the page at the end, and reads any gap between that and its position. The node keeps nothing for a follower, and all followers share one answer.
The position lives in the client, so no reconnect, move or failover can lose or repeat an entry.

| Option | Why not |
|---|---|
| A cursor for each watcher in the node | Each would run the method and be encoded by itself, and the client would still need a position to reconnect with |
| A row that gives the list an identity | Every push would check it, old lists lack it, and a restore brings the same one back. A hash of the last entry passed shows a replaced list, unless that entry is equal |

## Events

A turn's events wait in the owner's memory until all that it saw is durable, and then go in batches to the nodes that listen. A node enrols by an ordinary owner read of the topic's method, every 1.5 s.
So routing, moves and failovers need nothing new, at the price of missing up to 1.5 s of events after an owner dies. An owner that hands over says farewell, and listeners turn at once.

The node shows the last second of events as the watch's answer. A slow listener skips answers, as any watcher does.

| Option | Why not |
|---|---|
| A field that lives only in memory | Every copy, move, proof and read set would have a second kind of row, whose changes have no version |
| Nodes poll the owner | Each batch would cost a request, and far nodes would get one batch for each round trip |

## Presence

It is ordinary rows and timers of the object, changed by one hidden method that runs the class's own. The core knows nothing of it, so it moves, fails over and is exported as any data is.
A gateway holds all its visitors to an object by one lease, which it renews every 5 s. Heartbeats from clients, with a timer for each, would cost a room of 10,000 some 2,000 writes a second.
Keeping it in the owner's memory would lose the leaves that a failover owes.

A lease is known by the version at which it began. That is how a gateway learns of a delete, a lapse or a restore: its renewal names a later version, and it enters its visitors again.

## Figures

On `roost dev` on a shared machine, one run of each, with the reader one site from the writer. Times are from the writer's call, at the median.

| | TypeScript client | Rust client, by its three protocols | With a watch of the last 50 |
|---|---|---|---|
| A post of 84 B reaches a follower | 7.4 ms | 6.3 to 6.5 ms | |
| One of 2 kB | 7.8 ms | 6.2 to 7.5 ms | |
| 50 posts of 84 B cost a follower | 11.9 kB | | 213 kB |
| Catching up on 20,000 entries | 166 ms, or 373 from a TypeScript class | | |
| A small event reaches a listener | 2.9 ms, in 72 B | 2.3 to 2.6 ms | |
| One of 2 kB | | 2.8 to 3.0 ms | |
| Of 20,000 events in 0.7 s, a listener hears | All | | |
| A visitor joins | 4.2 ms | 3.4 to 5.3 ms | |
| 2,000 join at once | 242 ms | 108 to 409 ms | |
| The object hears that they have all left | 1.3 s | | |

A crowd of followers or listeners was not measured. The simulator's random runs draw no events and no presence, since their gateway's half is outside the core. Stories and tests of real nodes cover them.

## What went wrong

- A visitor was first named by its method and arguments alone. The method runs only for a visitor's first connection. So where it checked its caller itself, a second user could pass the same arguments and never be checked. A user's name is now part of the visitor's.
- A watch that resumed from a version waited for ever, since topics and visits have none. They now ignore it.
- A test heard a number twice or late, once, as an owner was killed. It had left a transient call in flight, which a gateway repeats and no key guards. That cause was reasoned and not traced. The test now takes its numbers from a write.
