# A postponed call said `not_applied`, though it had written

Found by a model tester of the clients, and as `postponed-says-not-applied` by one of the core. d031bd6 has no `postpone`.

- **How it showed.** A method asked another object and postponed its call, and that object was cut off for 5 s. All 10 calls got 503 with `not_applied`. After the heal their 10 messages ran.
- **Cause.** The owner saved the turn's changes and then declined the try, which tells a gateway that the try did nothing.
- **Fix.** A try that changed something gets the verdict `Unknown`. It stays open at the gateway, which tries again as before and can no longer say `not_applied`.
  A new verdict would have needed a new wire, and gateways of d031bd6 already treat this one rightly.
- **What stays.** A later run's refusal is still a 409 with `not_applied`, which is how clients know a refusal. The manual says that it speaks only of that run.
- **Test.** The story `a_call_that_runs_out_of_time_is_not_applied_only_if_it_changed_nothing`.
- **Cost.** With a try open, a later refusal is logged even without a key, and an overloaded object makes the call wait where it would have got 429. Not measured.
  A tester's lead is untouched: a call that is postponed for all of its 5 s runs about 34 times.
