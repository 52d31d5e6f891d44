# The TypeScript client's transports

## Problem

The Larkspur page keeps five watches open. Over HTTP/1.1 a browser allows a site six connections for
all of its tabs, so with an event stream for each watch a second tab would block.

## Choices

Decided by argument; the alternatives were not built.

- **Watches share one WebSocket, and a browser's calls stay on HTTP.** A browser does not say why a socket failed
  to open, so an expired token would look like a dead gateway and be retried for ever. For the same
  reason each watch begins, and resumes, with one HTTP read. In Node a busy client's calls
  move to a socket of their own, which was [measured](call-cost.md).
- **A real read is the heartbeat.** Browsers cannot send pings, and a pong would not show that the
  gateway still reaches the cluster. Now that a node says so itself, [a ping frame](watch-status.md) has replaced it.
- **Keys are pooled and numbered.** A fresh key for each write leaves a record in the object for 15
  minutes. The pool has as many keys as writes have been in flight at once.
- **A session forgets safely.** Its map of versions is bounded. Dropping an entry would let a snapshot
  read go backwards, so after the first drop an unknown object is read from its owner.
- **The page's script is committed.** Otherwise `cargo install` would need Node. CI fails if it is stale.
