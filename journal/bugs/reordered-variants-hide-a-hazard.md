# A higher schema that reordered variants got past the record of hazards

A model listed it by reading, and tests then showed it.

**How it showed.** `{StrictCard, Cash, Other}` became `{Gift, LaxCard, Other}` at a higher schema, and was admitted, so `LaxCard` could take the catch-all's rows. So was `Other(Json)` that became `Other(Value)` one place later.

**Cause.** An untagged enum's variants are recorded by position, and a hazard was compared only with the same position.

**Fix.** When the schema rises and any variant at that path had avoided the hazard, a variant may have it only if it has kept its position and its members. To match variants by likeness would be a guess. The record keeps its form.

**Cost.** A lax variant beside a strict one that only moves, or gains a member, at a higher schema needs one `roost retire`.

**Tests.** `nor_may_it_turn_lax_at_another_position` and `nor_may_exact_json_become_a_value_at_another_position`.
