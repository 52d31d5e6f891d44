**Open.** A map of over 256 structs loses a new member on an old build.

Found by a model tester of the second fixes to stored shapes and effects, on real nodes of ce19bd8.
Its script showed the bug in two runs of two, and not with the trigger left out.

**How it showed.** Build 2 adds `note: Option<String>` to `Seat`. A new node sends a `BTreeMap<String, Seat>` of 300 entries to an object on an old node, and only
the last has a note. With no fault, the old node takes the message and stores that seat without the note. With 200 entries the message waits and
the note survives. The test shows the same for a timer. Callbacks take the same path (not run).

**Cause.** Each map key is its own path in `round_trip::search`, so the harmless nulls use up `MAX_TESTS` (256) and the rest count as read. For work,
`Carried::find` trusts only that search, and never `gaps.anywhere().find_read_by`, which knows the name.

**d031bd6.** It loses the member too, as it has no guard on arguments. This is a hole in the guard, not a regression.

**Fix.** Not tried. Ask the gaps by name too, or let a search that runs out count as not read. A higher limit only moves the hole.

**Test.** `known_bug_work_keeps_a_new_member_in_a_map_of_any_size`,
in `crates/roost-sdk/tests/sdk/known_bugs/members_and_nulls.rs`.
