# Lists, events and presence

Some of this describes `d0b1fbd1`, whose changes for speed [were not kept](work-that-was-not-kept.md).

**Problem.** A watch gives the latest answer, so a chat that watched its last posts could skip some, and only 19 of 100 quick changes were seen. "Ann is typing" cost a write to five disks.
And no object could learn that a user had gone. All three had to keep a class's access rules, bound a slow reader's memory, and share the watches' fan-out.

So each is a watch of one method. Its access rule, the quota of watches, the socket's frames, differences, pacing and reconnects all apply with no second copy of them.

## Following a list

A method returns a page of the list. The client watches the page at the end, and reads any gap between that and its position. The node keeps nothing for a follower, and all followers share one answer.
The position lives in the client, so no reconnect, move or failover can lose or repeat an entry.

| Option | Why not |
|---|---|
| A cursor for each watcher in the node | Each would run the method and be encoded by itself, and the client would still need a position to reconnect with |
| A row that gives the list an identity | Every push would check it, old lists lack it, and a restore brings the same one back. A hash of the last entry passed seemed enough. It was not |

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
A gateway holds all its visitors to an object by one lease, which it renews every 2 s. Heartbeats from clients, with a timer for each, would cost a room of 10,000 some 2,000 writes a second.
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

The simulator's random runs draw no events and no presence, since their gateway's half is outside the core. Stories and tests of real nodes cover them.

## Crowds

Three runs of the example `time_live` at `58fa74c1`, with LTO, on a quiet 32-core machine whose host was busy in the third. Each member has its own connection to one node with eight cores. There are 20 posts or events of 80 B a second.
The ranges cover both server-sent events and WebSocket, by the Rust client. HTTP/2 was like them for 10 and 1,000, in one run on a shared machine. Nothing was missed.

| | 10 | 1,000 | 15,000 |
|---|---|---|---|
| A post's delay, median | 6 to 8 ms | 20 to 26 | 104 to 121 |
| The same, p99 | 54 to 104 | 33 to 45 | 219 to 318 |
| The node's cores | 0.1 | 0.4 to 0.6 | 2.6 to 3.5 |
| An event's delay, median | 0.9 to 1.3 | 6 to 10 | 74 to 77 |
| The same, p99 | 1.4 to 3.3 | 14 to 23 | 167 to 201 |
| All have joined | 4 to 5 | 59 to 86 | 641 to 801 |
| The object has heard all leave | 1.0 s | 1.1 s | 1.6 to 2.7 s |

The largest crowd is served on a beat of 150 ms, so its median cannot be under 75. The smallest one's p99 is its slowest post. That looks like a wait for the 50 ms between pushes, but was not traced.
With the nodes on four cores and the crowd on four more, 500 a second were too many for 15,000: followers fell seconds behind, and listeners missed 29%.

The worst gap was in the TypeScript client, where a post cost a follower nine times what an event costs a listener. It sorted each answer into a canonical text, which is needed only if a version comes twice.
And an id in hex, such as `3e123`, sent the whole answer down the slow path that keeps long numbers. In a profile those took 0.8 and 1.2 s. Now the first is done on demand, and the second only where a number can begin.

| `npm run crowd`, 1,000 followers on one thread, three alternating runs | Before | After |
|---|---|---|
| CPU for each post and follower, µs | 816, 633, 913 | 222, 333, 295 |
| Median delay, ms | 353, 248, 599 | 58, 83, 82 |

The two were not timed apart. The client still parses all 64 entries of the list's end for each update. In one run with 15,000 on that thread, a post took 1.1 s at the median and an event 0.4 s, and all had joined in 7 s.

## What went wrong

- A visitor was first named by its method and arguments alone. The method runs only for a visitor's first connection. So where it checked its caller itself, a second user could pass the same arguments and never be checked. A user's name is now part of the visitor's.
- Only a class with an `on_leave` had the hidden method. A deploy that removed the last one left its visitors as failed timers, though their own method was still there. Every class has it now.
- A watch that resumed from a version waited for ever, since topics and visits have none. They now ignore it.
- A test heard a number twice or late, once, as an owner was killed. It had left a transient call in flight, which a gateway repeats and no key guards. That cause was reasoned and not traced. The test now takes its numbers from a write.
