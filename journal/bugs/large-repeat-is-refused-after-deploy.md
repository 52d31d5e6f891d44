# After a deploy, a route's repeat of a large call gets `key_reused`

A model tester found it, on real processes of a build of 0.6.0. 0.5.0 has it too.

**How to show it.** By a keyed route, order 90 seats, each an object of a row and a number. Deploy a release that adds an optional argument to the call, and repeat the request. It gets 422. With 10 seats it gets its first answer.

**Cause.** `MAX_PARTS` and `MAX_ARGUMENTS_BYTES` in `route_calls.rs` bound what can be compared, at 256 values.

**Fix.** Each argument has one digest, however large, so the limit is gone.

**Test.** `other_code_repeats_a_call_if_its_method_only_gains_arguments_or_only_loses_them`.
