# A shard's leader in parts

## The problem

`Owner` had 220 methods in 33 files, and each could reach every field. Two rules were only conventions: an object that was taken from the table
had to be put back, or its waiting requests vanished; and an object's rows had to be written with `write`, or a move that was under way missed the change.

## What was done

Each idea in `roost-objects` has a folder, and the folders are layered as `lib.rs` lists them. `Owner` keeps about 50 methods, which route between the parts.

| Convention | Now |
|---|---|
| `put_back` after `find` | `find` returns a `Checkout`. Only `Owner::with` can open it, and that puts the object back. No part is given the table to change |
| `write` in place of `log.write` | The log is private to `Txn`, whose one `write` also feeds any move's `ChangeBuffer` |
| After a cut, raise the epoch of each held message | The output gate stamps a message as it leaves |

Calls that went upwards now return a value. Alarms, the clock survey and failed work say which objects to wake, the channel yields records one at a time,
and the task queue returns the task whose handler is to run.

With 40 seeds the simulator printed the same tally before and after (1c150ca). Two runs of 25 seeds on a busy machine took 17.6 and 24.9 s of CPU before,
and 18.5 and 16.1 s after, which shows only that any difference is within the noise.

It cost lines: without its tests the code went from 8,861 to 9,817, of which 134 are imports. Much of the rest is `validate`, and signatures that now name what they use.

## Options that were not built

- **A guard that panics if it is dropped** would have kept `put_back`, and found a mistake only when a test reached it.
- **A second type of write for objects' rows** would have left the wrong one within reach. Looking for a buffer on every write costs a search of a map that is nearly always empty.
- **Each layer wrapping the one below** would have shortened the signatures, and given the upper layers everything again. `Tasks` and `Migrations` borrow only the parts that they use.

## What failed

The simulator first ran every `validate` at every patrol. That reads each object in memory, and a story with 100,000 objects had not ended after nearly four minutes.
A node is now validated less often the more objects it holds. No `validate` has found a fault so far. With the end of a move's `ChangeBuffer` left out on purpose,
9 of the 12 stories of moves failed on it.
