# Held views, and rows that several threads share

## The problem

A view of an object's rows is a clone of a pointer to its layers. A write that found a view alive had to
copy the layer first, which was a whole `BTreeMap`. The design review measured 326 µs at 10,000 recent
rows and 7.5 ms at 100,000, and a quarter of an overloaded hot owner's profile. Copies of far objects had the
same flaw. With one thread a view rarely outlived its turn. With readers on other threads, a hot object
always has one alive.

## Options

A small benchmark used the layer's own 40-byte keys and 48-byte values, with random keys. Figures are
ns for one operation, the best of seven runs on a quiet core. Both persistent maps used `triomphe`'s pointers.

| Rows | Map | Insert | Get | Scan of 50 | Insert under a held view | Clear half of the rows |
|---|---|---|---|---|---|---|
| 100 | `BTreeMap` | 55 | 25 | 96 | 1,549 | 100 |
| 100 | `imbl::OrdMap` 7.1 | 60 | 15 | 175 | 460 | 3,074 |
| 100 | `CowMap` | 47 | 21 | 110 | 431 | 130 |
| 100,000 | `BTreeMap` | 388 | 247 | 746 | **15,900,000** | 207,000 |
| 100,000 | `imbl::OrdMap` | 440 | 354 | 1,274 | 1,648 | **7,280,000** |
| 100,000 | `CowMap` | 283 | 226 | 896 | 1,423 | 9,700 |

The library was the first choice, and its ordinary operations are good enough. But it has no way to cut
off a range: its `split` rebuilds both halves. Clearing a collection or deleting an object is one edit that every
member applies, so the library would have moved the 7 ms stall from a held view to a clear. `CowMap` is a
copy-on-write B+ tree of 400 lines, checked against a plain map. It also replaced `imbl` in the simulator's disk.

One mistake was caught only by a test that counts copied entries. The first `remove_range` descended into
the first and the last child of every branch in range, even where a child lay wholly inside it. That is 2^height
leaves, where two will do. The figure in the table is from before that was mended.

## Locks, and not a persistent table of spaces

Threads need a shard's committed rows as of one entry. One way is to make the table of changed spaces
persistent too, and swap in a new root for each entry. Then every write copies a path of that table, on each of
five members, whether or not anybody reads. That was not built. Each shard's committed rows have one mutex
instead. A reader holds it only to clone one object's layers, and a writer for one entry. Staged rows have
a second, so that a leader's turns keep no reader waiting. The store is never read under either.

A view of a whole shard, as a catch-up or an export holds, still makes the next write copy that shard's table of
changed spaces, once.
