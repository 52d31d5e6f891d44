# An effect's member in a tagged enum stayed retired

Found by a model tester of the second fixes to stored shapes and effects, on real nodes of ce19bd8.
Its script showed the bug in two runs of two, and not with the trigger left out.

**How it showed.** Deploy `note` inside a `#[data]` tagged enum of an effect, roll back, run `roost retire 'effect(ship).v.note'` (the name in the kept work's
error), deploy `note` again, and roll back. The effect runs without `note`. Adjacently tagged, untagged and flattened types do the same.

**Cause.** Effects are always probed (`Carried::effect`), so the path is never in `member_paths`, and `put_back_in_use` leaves it retired. Retiring the
stored member of the same struct does not free these effects, so the operator has to use this name.

**d031bd6.** It has no guard on effects at all, so by reading it loses the member too (not run).

**Fix.** No build writes a retired name that no shape shows until the record has noted that it is back: see [the second pass at the guard](../members-that-no-shape-shows.md).

**Tried or weighed.** An effect's schema would show the member, but `with_effect` is generic and cannot ask for one without a new bound, which would break programs.

**Cost.** The first turn that writes the member waits for one change of the configuration.

**Tests.** `a_retired_member_of_an_effect_is_guarded_when_it_comes_back` in `members_and_nulls.rs`, and `upgrade/retirements.rs` on real nodes.
