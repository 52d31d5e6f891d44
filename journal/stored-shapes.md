# Stored shapes

A deploy must not erase or misread data. In 0.1.0 it did both, with no error: an old build that rewrote a ticket dropped the
`scanned` that a newer one had added, a table whose keys went from `u32` to `u64` found every seat free, and a stock `roost` in
a tenant's cluster led shards and answered 404. Six of the seven tests in `rewrites.rs` fail on that release.

The merge that is described below was [later replaced](members-that-a-build-lacks.md), and the gaps of the last sections closed.

## Where a shape comes from

| Option | |
|---|---|
| Require a JSON schema of stored types | Programs whose types derive only serde's traits would stop compiling |
| Ask `Deserialize` alone | It shows nothing inside a tagged enum, and Larkspur's orders have one |
| The schema if there is one, and else `Deserialize` | Chosen. Both give one form, so a type may go from one to the other |

Two builds of one schema run side by side and replace each other, so the rule is symmetric: even `u32` to `u64` in a value needs a
new schema, since the old build could not read what the new one writes.

A renaming cannot be told from a rollback that is followed by an unrelated addition. Both lack one name and bring another. We refuse
both, since a wrong refusal costs one `roost retire` and a wrong admission reads a balance as zero.

## Where the record lives

In the charter, which every node has on disk and which reaches a peer ahead of any other message. So most refusals come before the
node opens its disk, and a build that is on record starts without asking anyone. Only a new build goes through the ledger, and its
node holds the tenant's turns until that is agreed. Recording at `roost init` would be wrong, since the operator's command need
not be the tenant's binary.

Refusing every build with a lower schema would keep a node that the deploy has not reached from restarting after a crash. So a
node notes the build that it last served with, and may resume it. A node that lacks something does not give up its shards: at the
start of a deploy that is every node but one.

## Keeping unknown members

The row is decoded and encoded again, and what that loses is put back into the new value. This needs nothing of the type. Watching
for ignored members during the read was the other way, but serde buffers tagged and flattened types and hides them.

The round trip also loses a member that the build reads and does not write, such as an alias or an old unit that it converts.
Keeping that would convert it twice. serde refuses a known member that comes twice and ignores an unknown one, so the merge is
first tried with each kept member doubled.

We first looked for an enum's tag anywhere in a field's shape. A test with the same tag in a flattened enum lost a member of the
struct around it, so the merge now follows the shape down.

## When the old build cannot tell

Items of a `Vec` were matched by value alone, and a value that moved to another row lost its unknown members. No matching can be
right: `{1, ann}` becoming `{9, ann}` is an edit in one program, and a removal and an addition in another. So such a turn waits.

The record says which members a build lacks. Only for a class that lacks some are the rows that a turn reads noted and compared with
what it stores and sends, so nothing is parsed twice outside a deploy. Finding unknown members in the rows themselves would cost every
turn, and would leave no way to say that one is gone for good. Matching by value remains for retired members.

Two things are still taken on trust: a changed value that is written over another is an edit of that other, and a null is the same
as a missing member.

## Where the members cannot be placed

A value has no identity once it is read. When an old build edits an item of a `Vec`, or moves a value to another row, matching by
likeness lost members. Such a turn now changes nothing and waits for a build that knows them, which P9 allows.

## What no shape shows

A type with no JSON schema says nothing of what is inside a tagged or untagged enum or a flattened struct. A required member that
is renamed there fails loudly, but an optional one reads as its default, though its old value is kept. Three ways to close that
were weighed and not built:

| Option | Against it |
|---|---|
| Refuse to compile such a type | Released programs would stop compiling |
| Fail a read whose row has an unknown member and lacks a known one | It also fails, for good, a member that was rightly removed before another was added |
| Learn the members from serde's error messages | Some hundreds of lines of guessing, and an untagged enum still shows nothing |

## What it costs

Every write is read back, since a walk over the value finds a NaN but not a member that is skipped when written and required when
read. Instructions in the SDK for `benches/turns.rs`, by callgrind, with 2,000 turns and halls of 100 and 10,000 seats. The machine
was too busy for times to mean anything.

| Millions | 0.1.0 | First version (ad29254) | Now |
|---|---|---|---|
| Hold and release, 100 seats | 68.7 | 79.5 | 72.9 |
| Hold and release, 10,000 seats | 164.6 | 199.9 | 184.7 |
| Counts, 100 seats | 9.8 | 9.8 | 8.6 |
| Join | 21.1 | 20.5 | 19.2 |
| Post | 16.1 | 15.9 | 15.4 |
| Recent 20 | 151.3 | 145.7 | 143.2 |

The round trip is made only if the old and new texts have different names. Comparing the names took 7% of a hold, so texts that
differ only in numbers are now recognised first. Writing through one buffer, and checking UTF-8 once for each row, pay for the
rest on every turn but the hold, which writes the most rows.

So holds were looked at again, counting `App::invoke` alone over 2,000 holds and releases, without the setting up of the hall.

| Millions | 100 seats | 10,000 seats |
|---|---|---|
| 0.1.0 | 65.7 | 71.6 |
| As above | 72.1 | 77.8 |
| A write reuses the key of the read before it, plain values are not read back, and arguments are checked as UTF-8 once | 68.6 | 74.3 |
| A string that needs no escaping is copied whole | 67.2 | 72.9 |

That leaves 2%. We did not skip the read-back of a value that changed only in its numbers, since a type may refuse a number when it is read.
