# An earlier variant swallowed the values of an untagged enum's catch-all

Found by reasoning, by the model that fixed [flattened options](flattened-option-loses-data.md).

**How it showed.** `{"iban": …, "cents": 5}` was stored as `Other(Value)`. `Card` then gave `last4` a default that is skipped when written. The row was read as a card, and a rewrite lost `iban`.

**A wrong guess.** We expected this at one schema, but there the deploy is refused. It takes a higher schema. At one schema, the same loss came from taking `deny_unknown_fields` off the earlier variant.

**Cause.** A member that no variant lists counted only if the rewrite made up another. Otherwise it passed for one that a higher schema had dropped.

**Fix.** At schema 1 it always counts, since no schema has dropped any. Later it also counts if the variant has a member that the value lacks. `roost retire` now takes any name inside an untagged enum, since no record lists these.

**A second pass.** Past schema 1, a value with all of the earlier variant's members and one more is just what a dropped member leaves. So there, taking `deny_unknown_fields` off that variant still lost the member. To wait would stop each migration that drops a member of such an enum.
A reviewing model saw that the builds differ though the rows do not. Strictness before a catch-all is now [a hazard's record](value-rounds-stored-json.md), and a build past schema 1 that gives it up is refused until `roost retire` names the place.
At schema 1 the build is still admitted, since such rows wait. The record then goes on saying that the variant was strict, so a later rise is refused. A higher schema that also reorders them has [a rule of its own](reordered-variants-hide-a-hazard.md).

**Cost.** In such an enum, a row can wait without need if a higher schema has dropped one member and the row leaves another out. A migration that has mended every row still needs one `roost retire` to make the variant lax.

**Tests.** Those with `payments!` in `ignored_members.rs`.
