# An earlier variant swallowed the values of an untagged enum's catch-all

Found by reasoning, by the model that fixed [flattened options](flattened-option-loses-data.md).

**How it showed.** `{"iban": …, "cents": 5}` was stored as `Other(Value)`. `Card` then gave `last4` a default that is skipped when written. The row was read as a card, and a rewrite lost `iban`.

**A wrong guess.** We expected this at one schema, but there the deploy is refused. It takes a higher schema. At one schema, the same loss came from taking `deny_unknown_fields` off the earlier variant.

**Cause.** A member that no variant lists counted only if the rewrite made up another. Otherwise it passed for one that a higher schema had dropped.

**Fix.** At schema 1 it always counts, since no schema has dropped any. Later it also counts if the variant has a member that the value lacks. `roost retire` now takes any name inside an untagged enum, since no record lists these.

**What stays.** Past schema 1, a value with all of the earlier variant's members and one more is just what a dropped member leaves. So there, taking `deny_unknown_fields` off that variant still loses the member. To wait would stop each migration that drops a member of such an enum.

**Cost.** In such an enum, a row can wait without need if a higher schema has dropped one member and the row leaves another out.

**Tests.** The last three in `ignored_members.rs`, of which one shows what stays.
