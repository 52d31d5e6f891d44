# An edge handler moved a ticket without its newer member

Found by a model tester of [the rule that replaced the merge](../members-that-a-build-lacks.md).

## How it showed

After a rollback, a handler read a ticket in one hall, put it in another and released the first. It answered 200, and `scanned` was gone. d031bd6 does the same.

## Cause

The handler looked for the member in the result, but an old owner had dropped it before encoding that.

## Fix

A turn that has met such a member ends its result with a space. The JSON means the same, and a handler that sees the space makes no more writes.
This also covers a new handler with an old owner.

A client that reads a value from an old build and writes it to another row itself is not guarded, and nor is the data of a refusal. The client's write is byte for
byte that of a new value, so only refusing its read could stop it, and reads must [go on after a rollback](strict-types-unreadable-after-rollback.md).

## Tests

`an_edge_handler_does_not_write_on_what_an_old_owner_has_read_in_part` in `member_paths.rs`.

## What was tried or weighed

A flag in the reply would be cleaner, but changes the wire, and could not pass through d031bd6. To hold such reads back would stop all reading after
a rollback, since an owner cannot tell a handler's call from a client's.

## Cost

A handler that reads such a row and then writes waits, even if it writes nothing of what it read.

`known_bug_a_clients_copy_of_a_value_keeps_the_members_that_the_build_lacks` shows what is not guarded.

## Why a client's copy stayed unguarded

0.5.0 [took the last option after all](../reads-that-could-be-written-back.md).

Only the last of these was built. The rest is by reasoning.

| Behaviour after a rollback | What it does |
|---|---|
| Refuse the write | It is byte for byte that of a new ticket, so every sale would stop |
| Put the stored member into the answer | The old code never chose to show it. The newer release may keep a door code in the row, and leave it out of its answers |
| Mark the answer, and refuse a write that has the mark | A client with types drops the mark, and a strict one fails on it |
| Refuse the read | Every row that the faulty release wrote is unreadable until that returns or the member is retired, so a rollback no longer ends an outage. |
| Refuse the read only if some method's argument has the member too | It passed the test above, and failed the two in `member_paths.rs` that read after a rollback. Any app with a `put` and a `get` of one type is such a case |

Even the last does not make copies safe. A client whose types are the old release's drops the member under the newer release too, with no rollback, and no node can see that.
The copy also destroys nothing by itself: its source keeps the member, and a turn of the old release that reads or overwrites that row changes nothing.
