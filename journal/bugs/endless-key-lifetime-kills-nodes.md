# `key_lifetime = Duration::MAX` ended node after node

Report: `tenant/endless-key-lifetime-kills-nodes`. Found by the model tester of tenants' code.

- **How it showed.** One keyed call of such a method ended its owner. The gateway tried the successor, which ended too. Three of five nodes were gone after one retry.
- **Cause.** The core added a margin of 60 s to the lifetime. `Duration` panics on overflow, and a panic in the core ends the process.
- **Fix.** `App::with_class` clamps a lifetime to a thousand years, beside the SDK's other limits. The core's sums of it cannot overflow.
- **Elsewhere.** The other spans and times that a class gives, `expire_after` and a timer's, are only added to timestamps, which saturate.
- **Test.** `a_key_with_an_endless_lifetime_is_kept` in `roost-sim`'s `long_errors`.
- **Dropped.** A saturating sum at that one line would have left the next sum to be found. Nothing that was tried failed.
- **Cost.** None.
