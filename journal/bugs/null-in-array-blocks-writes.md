# A null in an array of 5 to 32 structs blocked writes to its row

Found by a model tester of the second fixes to stored shapes and effects, on real nodes of ce19bd8.
Its script showed the bug in two runs of two, and not with the trigger left out.

**How it showed.** The field is `Cell<[Seat; 6]>`. Build 2 adds `note: Option<String>` and never sets it. After a rollback, no row that build 2 wrote takes
writes. `[Seat; 4]` works.

**Cause.** Past `MAX_ALIKE` the details describe only item 0. `ShapeRecord::members_lacking_from` then takes items 1 and up from the manifest with
`null_counts: true`, which applies to that name everywhere.

**d031bd6.** It does not have this bug, which came with 16a2706.

**Fix.** Item 0 stands for the others in the comparison of manifests too, and in the name by which a member is retired. So one `roost retire` frees the array.

**Tried or weighed.** Describing every item would bring back [large-description-never-starts](large-description-never-starts.md).

**Cost.** None known.

**Test.** `a_null_of_a_plain_option_in_an_array_holds_up_no_write` in `members_and_nulls.rs`.
