# A stored variant of an untagged enum lost data, and its turn succeeded

Found by a model tester of the clients.

- **How it showed.** `Whole(9007199254740993)` of `{Fraction(f64), Whole(u64)}` got 200, and read back as `9007199254740992.0`. `Row(["tea", "jam", "tea"])` of `{Set(BTreeSet), Row(Vec)}` read back as `["jam", "tea"]`.
- **Cause.** The check of untagged enums looked only for lost members of objects.
- **Fix.** What was read back is written again, and compared with the value wherever the type's shape has an untagged enum. Numbers are compared exactly, and lists in order.
  One function does this for rows, [arguments](untagged-argument-accepted-then-stuck.md), and [replies and outputs](unreadable-reply-commits-and-never-arrives.md).
- **Cost.** A value whose type has an untagged enum is written twice more. That was not measured. A variant that changes its own text as it is read, inside such an enum, is now refused too.
- **Not covered.** An `Opaque` has no shape, so an enum inside it is not seen.
- **Tests.** The SDK's `untagged_enums.rs`. Each has three values that must fail and three that must not.

These were weighed, and not built:

| Option | Why not |
|---|---|
| Compare the whole of both texts | It refuses a member that is only for output, or that is put in lower case as it is read, anywhere beside the enum |
| Let no order count, for the sake of hash sets | A row that is read as a set loses its order. Hash tables and heaps are sorted on both sides instead, by their type's name |
| Refuse every value that reads as another variant | serde does not say which variant it took, and `Whole(7)` as `7.0` loses nothing |
