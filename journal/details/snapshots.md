# Snapshots, in detail

This is how it worked at `adbfe750`, when these details [left the manual](../short-manual.md#the-second-cut). The code has the present values.

## Who answers

The node that you ask answers itself if it has a fresh copy, or is a member of the object's shard. Otherwise it asks the object's **holder**, the node that keeps its copy for the **region**, which is the sites within 20 ms of a centre.
If that has none either, or the owner is about as near, the owner answers.

A copy answers only while it has a recent **proof** of its freshness, which a leader gives only while it holds its lease. So a lost or cut-off node makes reads slower, and never staler.

If `Roost-Min-Version` is ahead of the copy, the read waits for 100 ms at most, or goes to the owner. A session that has just written can still read in its own region, since the owner pushes that version there at once.
Near a busy object, the other members of its shard answer such reads as its next writes reach them, so they do not load the owner.

## What is copied

An object of over 1 MiB is copied only if it is read often enough: each read a second in the region allows 256 KiB more, and watches allow 16 MiB. A node's copies take 256 MiB of memory and about 100,000 changed rows a second at most.
Near those limits, it prefers objects that are watched or read often. A node follows 64 classes at most.

A confined object has no copy outside its sites. Older ones go within a second, or after ten if their node is cut off.

A cluster with no far snapshot reads sends nothing for them. Otherwise the cost follows the changes, and not the number of copies. Routing says how they are fed.

## Watches

**The method runs again only when a row that it read has changed.** An absent key counts as read, and so does a range. A run of over 256 reads counts as having read everything from its least key to its greatest.
A delete, a restore, a migration, a move, a change of configuration or a refilled copy also runs it again.

- A method that takes a time or a random number from elsewhere is not run again for that.
- If each of a crowd watches its own answer, such as its place in line, keep that answer off rows that every write changes. `apps/larkspur/src/seatmap/front.rs` shows how.
- An unchanged answer is sent only to report a newer version, once in 3 s.
- Changes that come close together are merged. With 1,024 watchers of one answer at a node, each gets an update at most every 75 ms, and with 4,096 every 150 ms. A change after a quiet spell is sent at once. Past about 5,000 such connections on one client thread, updates come later.
- A method that has failed with a 500, as by running out of time, runs again after a pause that grows to 3 s. A tenant's retries that fail again take about 1% of a core on each node at most, so many costly ones wait longer.
- A slow method holds up no watch of another.

If a deploy changes what a method answers, a watch gets the new answer under the version that it already has. A new order of a list's items counts, so an answer with a hash set may come again after a reconnect or a move. A new order of an object's members counts only for a deployed class, on a connection that stays open.
Otherwise a version comes twice only at the start of a resumed stream, or if the method itself answers differently each time.

### Current or stalled

**A watch is current, or it is stalled and says so.** Its node calls it stalled once:

- its answer has not been proved the newest for 5 s, or
- for 2 s its node has known of a newer version, has had only errors from the owner, or has been stuck or paused, as on a hung disk.

A node checks this against its clock before each answer, heartbeat and pong, and a pong follows every update that its socket owes. So a late thread or a full queue in the node can only stall a watch.

The node cannot see the way to the client. So Roost's clients call a watch current only while its own connection has brought a proof that was sent in the last 5 s: a heartbeat, the answer to a ping, or a snapshot read.
A heartbeat or a ping that takes 2 s, or a read that takes 3 s, proves nothing. So a link with that much delay is always stalled, though its answers still come.

No clock need be right, but setting the client's forward can stall a watch until its next proof. To allow for drift, heartbeats overlook a delay that grows by less than 3.6 s an hour.

## Limits

- After a site is lost, a node that watches its objects and makes no call to them can show a change about 0.5 s later than calls do.

- In a metro of over five sites, a session that keeps writing a busy object reads it from another node, unless its own is a member of the object's shard.

## Events and presence

In a TypeScript app, an entry counts as at least 32 bytes for each value in it.

- while it reconnects, for up to 1.5 s after a failover, and for two round trips after the object has moved. The first use of a plain id may move it, but that turn's own events are sent;
- if a transient call was held up and had to be tried again, and began before the topic's present owner had a listener. For a keyed call with no stamp, that reaches 5 s further;
- if it falls over a second, or 32 KiB, behind;
- if over 64 KiB wait at the owner. That sends a batch every 10 ms at most, and less often to keep a topic under 5,000 packets and 10 MB a second over all nodes.

An event has at most 4 KiB, and a turn's events 64 KiB, counting 16 bytes more for each. Past either, the turn fails with 413.
A node with listeners reads the topic's method at the owner every 1.5 s, and before a new listener starts. That listener gets no event that an earlier release of the app made.

- `on_leave` fails, or a deploy has removed it: It is kept under the name `~presence`, as it is if you block it. If the visitor returns first, they have never left
- A deploy removes the method by which they joined: `on_leave` still runs as each leaves. So remove that in a later deploy

The count is kept in rows and timers of the object whose names begin with `~`. Each node with visitors writes to the object every 2 s, so it does not expire meanwhile. Those writes draw it nowhere. The method cannot leave its answer to a callback.

On a WebSocket, any frame is a sign of life, such as the pong that libraries send by themselves. An event stream carries nothing back, so its `Accept` must have `renewals=on`, or it gets 400 `renewals_needed`.
