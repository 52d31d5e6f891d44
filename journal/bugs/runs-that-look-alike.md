# Four cases in which a harmful run looks like a harmless one (open)

A model listed them by reading. Each has a test that shows it. No other model has yet tried to refute these arguments.

## A write-back by a client whose types lack a property

Ann's ticket has a `note`. In one run, an old client reads it, drops the note that it does not know, and sends `put({holder})`. In the other, a client that knows of notes reads it, and sends `put({holder})` to clear the note.
The node gets the same bytes in both, so any refusal also forbids clearing an optional property by leaving it out. To tell them apart, clients would have to send their types, which is a new feature.
The same holds if only the code of two builds differs, and the argument, the row and the result are all any JSON.

**Test.** "assumed_: some type names a member that the older release's code leaves out".

## A flattened `Option` with no member, in a type without `#[data]`

`struct A { #[serde(flatten)] x: Option<Nothing> }` and the same with a bare `Nothing` have one schema, read the same texts, write the same texts and make the same errors. `None` and `Some` write the same bytes, so a check of what is read back sees no change either.
Only the source shows it, and `#[data]` does refuse it. To demand `#[data]` of every type would shut out all other crates' types.

**Test.** `assumed_a_flattened_option_has_a_member_of_its_own`.

## Confining an id that was deleted

In one run the id was written and deleted. In the other its neighbour in the slot was. Both leave the same rows: a raised floor, and nothing under either id.
This is so only because a delete leaves no mark, so it is a choice and no proof. These were weighed, and none was built:

| Option | Why not |
|---|---|
| Raise `old-bytes` whenever the slot's floor has risen | Once objects expire, every unused id has the doubt. Scripts would always accept it, and so pass an id that has data now |
| A mark for each deleted id | It could never be freed, since nothing says when old files are overwritten, and it would keep the ids of erased objects |
| A filter of fixed size for each slot | It fills up, and is then the first option |

**Test.** `known_bug_an_order_to_confine_a_deleted_id_fails_or_no_disk_outside_has_its_bytes`.

## An event that is heard twice

An object has a new owner, whose topic began 0.1 s ago, and a first try comes with a stamp that is 0.4 s old. In one run it was delayed, and its retry has broadcast at the old owner. In the other it has just been sent, by a gateway whose clock is behind.
The owner can choose only between a repeat in the first and a lost event in the second. Silence would drop events for half a second after each move or failover, which is common, to prevent a repeat that needs three things in that time.

A listener's node could tell, if each batch named its events' calls. That changes the wire, and was not attempted.

**Test.** `known_bug_a_first_try_that_was_sent_before_the_topic_began_is_silent`.
