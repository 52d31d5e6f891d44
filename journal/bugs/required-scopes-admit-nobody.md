# A method that required two scopes in one string admitted nobody

Found by a model tester, on real processes.

**How it showed.** `scope: "seats:read seats:hold"` refused a token with just that scope, and `level: 2` one with `2.0`.

**Cause.** Only the token's side was split into words, and numbers were compared by their form.

**Fix.** Both sides are split, and numbers below 2⁵³ are compared by value. A requirement with no word stays text, or it would admit everyone.

**Test.** `a_claim_is_met_by_its_value_or_by_a_list_that_has_it_and_by_nothing_like_it`.
