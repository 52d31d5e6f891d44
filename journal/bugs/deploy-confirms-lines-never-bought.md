# After any deploy, a repeat confirms entries that were never written

A model tester found it, on real processes of a build of 0.6.0. 0.5.0 answers `key_reused`.

**How to show it.** A keyed route passes a basket, a `t.record`, to the hall. Buy one seat, deploy any change, and repeat the request under its key with a second seat. It answers 200 with both, and one is sold. With no deploy it is 422.

**Cause.** `add_parts` in `route_calls.rs` lets every JSON object gain or lose properties. Those of a record, a map or `t.json()` are data, and only declared ones should come and go.

**Fix.** Only whole arguments may come and go. A property that a deploy adds inside a value now gets `key_reused`, with the outcome `unknown`. See [the options](route-repeat-after-deploy-is-refused.md).

**Test.** `other_code_repeats_a_call_if_its_method_only_gains_arguments_or_only_loses_them`.
