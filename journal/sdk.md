# The shape of a class

## Problem

Tenant code has to read as plain Rust, yet a turn must be atomic, cost only what it touches, and fit
in a small part of a request's budget of about 40 µs. The seat map was written first, and the SDK was
shaped to it.

## Choices

These were decided by argument, and the alternatives were not built.

- **Fields are handles to rows.** A struct that is loaded and saved whole is the plainest to write, but
  a hold would cost as much as its hall. Each turn opens the struct afresh over a draft of its own
  writes, so rolling back is dropping the draft, and there is no live instance to keep in step with
  the log.
- **`&self` means read-only.** The compiler then proves what snapshot reads and watches depend on. A
  read-only method gets neither the time nor the caller, and access rules look only at the id and the
  arguments, so all watchers can share one answer.
- **Refusals roll back.** The seat map checks and writes each seat in one pass, and "all seats or none"
  costs it no code.
- **Limits unwind.** Checking sizes when the turn ends is too late: a 1 MiB name on 100,000 seats would
  be built first. Returning a `Result` from each storage call would put `?` on every line. The price is
  that Roost needs `panic = "unwind"`, which it needs anyway to survive a handler's panic.
- **Values are JSON.** postcard is smaller, but cannot read back a `serde_json::Value`, an internally
  tagged enum or a struct that has gained a field, and each of those would fail only after the data had
  been written. A whole writing turn takes 1 to 3 µs (below), which bounds what it could have saved.
- **A callback is a method.** Its other arguments are its context, so replies and effect results need
  no registry of closures and survive a move as plain data.

## A rolling upgrade lost messages

At first an old build failed any turn on a migrated object, which looked safe. Two stories in the
simulator's `upgrades.rs` showed that it was not. Such a failure is final, so callers got a 500 where a
retry would have served, from followers' snapshot reads too, and a message, which is tried once, would
have been dropped. Now the owner runs nothing for such an object and keeps its agenda in order, and a
follower forwards the read. The price is that the object waits until its owner is upgraded.

## The seat chart: computed or stored

The page watches a string with a letter for each seat, which is drawn again after every change. The
first version (0514359) drew it from the seats' own rows, to keep holds cheap. That was the wrong
guess: a node is one thread, and 10,000 seats held it for over a millisecond. The second (8478680) also
keeps the letters in pages of 64.

`cargo bench -p larkspur`, SDK only, half of the seats held. Medians and ranges of three alternating
runs on an otherwise idle 32-core AMD EPYC, in µs:

| Turn | Computed | Stored in pages |
|---|---|---|
| Chart of 10,000 seats | 1,318 (1,316 to 1,349) | 37.6 (37.3 to 37.6) |
| Chart of 100 seats | 13.4 (13.3 to 13.5) | 0.96 (0.85 to 1.02) |
| Hold, 100 seats | 1.57 (1.42 to 1.75) | 1.85 (1.74 to 2.02) |
| Hold, 100,000 seats | 2.17 (2.16 to 2.25) | 2.97 (2.96 to 3.05) |

A hold now writes four rows instead of three, which also costs log bytes and work at each follower
that this benchmark does not see. Pages won because one drawing cost as much as 1,600 holds' extra.
A hold touches the same rows in both halls; the larger one's rows sit in a deeper tree.
