# A member that was retired by the name in its error stayed retired

Found by a model tester of the second fixes to stored shapes and effects, on real nodes of ce19bd8.
Its script showed the bug in two runs of two, and not with the trigger left out.

**How it showed.** A timer's argument is `Vec<(u32, Line)>`, all `#[data]`. After a rollback its error names `shop.arrive().v.note`, and `roost retire` accepts
that. `note` is deployed again, and at the next rollback the timer runs and stores the value without it. Arrays and maps (`v.k1.note`) do the
same. `roost status` gives another name, `v.1.note`.

**Cause.** The error uses `Ignored::path_in`, which has map keys and lacks tuple positions. `DetailRecord::retire` takes any path inside a method, and
the last clause of `Gaps::is_retired` (from 16a2706) honours it, but `put_back_in_use` knows only the shape's paths.

**d031bd6.** It has no guard on arguments at all, so by reading it loses the member too (not run).

**Fix.** A member has one name, the shape's, in errors, in `roost status` and in retirements. A retired name that no shape has is watched where values are
written: see [the second pass at the guard](../members-that-no-shape-shows.md).

**Tried or weighed.** A second name that also ends at a deploy would need every key of every map.

**Cost.** None known.

**Tests.** `a_member_retired_by_the_name_in_its_error_is_guarded_when_it_comes_back` in `members_and_nulls.rs`. `rollbacks.rs` retires whatever errors name.
