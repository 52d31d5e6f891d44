# Handlers, in detail

This is how it worked at `adbfe750`, when these details [left the manual](../short-manual.md#the-second-cut). The code has the present values.

## Priorities

- A route declares `.priority(Priority::High)`, and its calls inherit that. One that has begun to write goes before new arrivals.
- No request can ask for a priority. A caller who may not call the method does not get its priority, and a user's calls beyond 16 in a second count as low. Visitors count by their address, and servers have no such limit.

### Long jobs

To get through a lot of work, do a bounded part and set the timer again. Set it a few milliseconds ahead to let calls, messages and callbacks run in between.
A message or callback that was already next in line goes first, even if the timer is due by then.

Set it for `turn.now()` if they must wait for the whole job. Such a chain shuts out calls until it ends, or you deploy a build in which it does. Messages, callbacks and a `DELETE` get past it in two cases:

- Its last turn did nothing but set the timer, and the object has not changed since.
- It has run a million turns in a row under one owner. So a longer job can be seen half done, or be cut short by a `DELETE` when no other work is due.

### Deleting and expiry

`turn.delete()` drops the object's state and timers. Its messages and effects still go out, and their callbacks still run, on an object that is empty or has been used again.

With `#[class(expire_after = Duration::from_hours(24))]`, an object is deleted after a day with no write. A write is a turn that sets or removes a row or a timer, or starts a message or an effect.
Reads, refusals and migrations do not delay expiry.

A deploy or rollback that adds or shortens `expire_after` **also deletes existing objects that are older than the new span**, once every node has started with it.
Until then, the span applies only to objects that the new build writes. If the class had no span before, an object's age counts from its last call with an idempotency key, or the last work that it ran.
While a deploy lengthens or removes a span, what the new build has written keeps the longer one on every node.

### Deadlines wait for work

A **deadline** is an expiry, or a timer whose turn calls `turn.delete()`. It waits for:

- each callback that the object is owed, by an effect or an `ask`;
- its timers and callbacks that have failed, so a timer that means to give up should return `Ok`;
- messages that came before it;
- a timer's deadline also waits, for a minute in all, for *steps*. Those are the timers that were set since a callback or a late turn set one, if that was after the deadline was set and at most a minute before it is due.

Meanwhile the object is **closing**. Calls get 503 `unavailable`, so nobody sees data that should be gone. New messages wait, except from the object itself or from one that owes it an answer. `DELETE` does not wait.

Its own work runs. The deadline's turn changes nothing, and runs again after each change. So a callback can cancel the timer, or make it decide otherwise, and any write puts an expiry off.

A timer that deletes nothing is no deadline. Like a slow bank, a delay can let it pass a callback.

## Slow handlers

A turn runs on a thread that many objects share, and should take microseconds. If one runs for 20 to 40 ms, another thread takes over the other objects.
A method that does so repeatedly is moved to four threads of its own, until it is quick again. Metrics and the log name it.

- A call waits for one of those threads for 2 s at most. It then gets 429, or 503 if all four hang, and has not run. A timer, a message or a callback waits with no limit, and its object's calls wait behind it.
- A slow write holds its object until it ends. Other callers can go ahead of a slow read.
- A call's turn is *abandoned* after 8 s: it changes nothing, and its object goes on.
- A timer, a message or a callback is never abandoned. If it never returns, it holds its object under every later owner too, until an operator blocks it. It is reported as stuck after 8 s.

Rust cannot stop a thread, so an abandoned turn keeps one. A method that has lost 16 threads runs no more on that node until one returns or the node restarts. Nor does it run there for a user whose calls have lost four.
If such a turn does return, the method's later turns there get twice as long as it took, so a call that is merely slow succeeds at its next try.

While an abandoned call still runs, that node answers 503 at once if its caller repeats it and the object has not changed. Once eight with the same object and
arguments still run, it does so for every caller, whatever has changed.

### Handlers that block

A busy effect or route runs on every core. It should await. If a run blocks its thread, other runs of that handler get new threads, up to 16. With all of those blocked, the effect waits without spending an attempt,
and the route answers 503 after 4 s without running. A keyed write's outcome is then `unknown`. Other handlers go on.

An effect's timeout cannot end a run that blocks. The node waits for it, starts no second run, and names the handler in `roost_stuck_threads`.

Tasks that handlers start with `tokio::spawn` must not block. They share one thread with the sockets and timers of that effect or route, and in a large app of others too.

## Whom a crash blocks

- One in a task or a thread that an effect or a route has started: That compiled-in handler, for every tenant. Deployed ones of its name run on

**A caller's crashes block that caller:** a user, a server's token, or a visitor's address. For other callers, only each one's first crash of a handler counts in that table, and a single call is blocked once it has counted for two callers.
Users' crashes count only against users, and visitors' only against visitors. The stack overflows and aborts of the first six of either count against nobody else.
More of them can block the rest.

A trusted call counts as its route's caller's, and a watch that crashes as it starts as its watcher's. That one call is blocked for everyone.
All other work counts in full, since Roost cannot tell who is behind it: running watches, timers, messages, callbacks and effects. A server that calls for many people is one caller, and so are all visitors behind a proxy that is not among the `trusted_proxies`.

For a route, the first 256 bytes of the path count as the object, and the query and body as the arguments.

After a stack overflow or an abort, it first serves on for 5 s, and 5 s more for each neighbour that crashed just before it. It then hands over its shards, and restarts once they can spare it.
If it hangs meanwhile, it restarts within 5 s and its shards fail over. After a bad address or instruction, or `exit()`, it restarts at once, since its memory cannot be trusted.

- A crash on a thread that a method or `main` has started, or that the app has named, blocks nothing and ends its node. So does one in a spawned task or thread, past the first 56 compiled-in effects and
  56 routes that a node runs, or fewer if it may open under 8,192 files.
- A thread that several handlers share, as in Rayon's pool, counts as the effect's or route's that started it.
- Nodes that restart at once do not take turns. If a watch or a route uses a bad address on three members of a shard together, the shard waits for their restarts.
  A client that sends such a request to several gateways at once does that too. One that waits for each answer restarts only the first.
- Under a limit on address space, an allocation that fails is blamed on the work that asked for it, whatever used the rest.
