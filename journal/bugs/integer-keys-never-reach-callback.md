# An effect's output with integer keys in a tagged enum never reached its callback

It was a known issue, left by [the fix for replies](unreadable-reply-commits-and-never-arrives.md).

- **Cause.** serde copies a tagged enum before it knows the variant. A key that it has copied as text cannot then be read as an integer. The effect had acted, and its callback was kept as failed work.
- **Fix.** An outcome that cannot be read is read once more, with each name that spells an integer given as one. That counts only if the value would be written as the same JSON. Such replies now arrive too.
- **Cost.** None for an outcome that could be read before. Otherwise three more passes over it.
- **What stays.** serde cannot copy a `u128` at all, and one copy cannot have both integer keys and text keys that spell integers. Trying each map both ways would mend the second, and was not built.
  With no value to give, the callback could only hear an error, which would say that work failed which was done. So it is kept and listed.
- **Tests.** `an_output_with_integer_keys_in_a_tagged_enum_reaches_its_callback` failed without the fix. `known_bug_an_output_that_its_type_cannot_read_reaches_its_callback` shows the rest.
