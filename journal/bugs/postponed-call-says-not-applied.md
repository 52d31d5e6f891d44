# A postponed call said `not_applied`, though it had written

Found by a model tester of the clients, and as `postponed-says-not-applied` by one of the core. d031bd6 has no `postpone`.

- **How it showed.** A method asked another object and postponed its call, and that object was cut off for 5 s. All 10 calls got 503 with `not_applied`. After the heal their 10 messages ran.
- **Cause.** The owner saved the turn's changes and then declined the try, which tells a gateway that the try did nothing.
- **Fix.** A try that changed something gets the verdict `Unknown`. It stays open at the gateway, which tries again as before and can no longer say `not_applied`.
  A new verdict would have needed a new wire, and gateways of d031bd6 already treat this one rightly.
- **A later run's refusal** at first stayed `not_applied`, and the manual said that it spoke only of that run. A model tester of histories then moved a coin with a call that was told so.
  The gateway cannot mend that, since the repeat may come through another. So under wire 7 the postponed run leaves a mark in the record of its key or attempt, and a failure that finds the mark is recorded as one after changes, which every repeat hears as `unknown`.
  The TypeScript client knew a refusal by `not_applied`, and now also by its version. The story is `a_refusal_does_not_deny_what_an_earlier_run_of_its_call_changed`.
- **Test.** The story `a_call_that_runs_out_of_time_is_not_applied_only_if_it_changed_nothing`.
- **Cost.** With a try open, a later refusal is logged even without a key, and an overloaded object makes the call wait where it would have got 429. Not measured.
  A tester's lead is untouched: a call that is postponed for all of its 5 s runs about 34 times.
