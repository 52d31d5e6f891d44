**Open.** The benchmark counts requests that it never sent as unanswered.

Covers K23. The benchmarks recorded it as the cluster's fault, and a model tester found the cause.

**How it shows.** Beside an object that was offered 100,000 writes/s, over 1% of its neighbours' writes had no answer. That count equalled the generator's `unsent` exactly. K21's figure may be affected too.

**Cause.** Past 50,000 requests in flight on a thread, `give_up` records a job as one that failed.

**A fix.** Report the two apart. Unsent requests must not simply vanish, or an overloaded run would look good.

**Test.** `known_bug_a_request_that_was_never_sent_does_not_count_as_unanswered`.
