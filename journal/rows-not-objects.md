# A shard replicates rows, and an object is never loaded

## The problem

A failover must bring 35,000 objects back within a second, a hold on a 100,000-seat map must cost
what it costs on a small one, and data may exceed memory. The usual actor design loads an object's
state on first use. That makes the first request after a failover as slow as the object is large,
and needs a "waking" state in the input gate, in moves and in timers.

## The options

These were weighed on paper; only the last was built.

1. **Load on wake, evict when idle.** Simple to explain, but a 64 MiB object stalls for its load,
   and followers need their own idea of an object to apply entries.
2. **A log entry for each kind of event** (write, departed, arrived, timer fired). Every feature
   then has two halves, the leader's and the followers', which must agree for ever, across versions.
3. **Rows.** The shard is an ordered map. An entry is a patch. Everything else is the leader's
   reading of rows, through layers: uncommitted, committed, being checkpointed, stored.

## Why rows

Followers have one operation, so they cannot diverge by a bug in moves or timers. A new leader reads
the outbox, the recent attempts, the unfinished transfers and the first alarm, and serves. Each
feature is atomic with the turn that caused it for free, as all writes of a batch are one entry.

The sign that it was right: timers, messages, effects, moves and the directory were written in one
go, before consensus was there to run them on, and 995 of the first 1,000 simulator
seeds passed. The other five were one fault in elections.

## What it costs

- A read that misses every layer waits for the disk on the node's only thread. On a slow disk with
  cold data that delays other objects. A disk that hangs stops the node, which fails over.
- Every write also writes the object's header.
- The row keys in `roost-objects/src/rows/layout.rs` are part of the disk format.
