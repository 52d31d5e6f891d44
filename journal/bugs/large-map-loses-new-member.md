# A map of over 256 structs lost a new member on an old build

Found by a model tester of the second fixes to stored shapes and effects, on real nodes of ce19bd8.
Its script showed the bug in two runs of two, and not with the trigger left out.

**How it showed.** Build 2 adds `note: Option<String>` to `Seat`. A new node sends a `BTreeMap<String, Seat>` of 300 entries to an object on an old node, and only
the last has a note. With no fault, the old node takes the message and stores that seat without the note. With 200 entries the message waits and
the note survives. The test shows the same for a timer. Callbacks take the same path (not run).

**Cause.** Each map key is its own path in `round_trip::search`, so the harmless nulls use up `MAX_TESTS` (256) and the rest count as read. For work,
`Carried::find` trusts only that search, and never `gaps.anywhere().find_read_by`, which knows the name.

**d031bd6.** It loses the member too, as it has no guard on arguments. This is a hole in the guard, not a regression.

**Fix.** Every member is judged. One that does not count, such as the null of a plain `Option`, is never tested, and one that no test is left for counts as
lacking. Three samplings of the same kind went too: see [the second pass at the guard](../members-that-no-shape-shows.md).

**Tried or weighed.** To ask the record by name as well would have closed only this case, and not for hidden types.

**Cost.** A hidden type with more aliased members than can be tested waits until the old name is retired.

**Tests.** `work_keeps_a_new_member_in_a_map_of_any_size` in `members_and_nulls.rs`, `one_item_does_not_speak_for_another` and
`more_aliases_than_can_be_tested_wait_until_the_old_name_is_retired` in `returning_members.rs`, and large maps in `rollbacks.rs`.
