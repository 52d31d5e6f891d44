# The benchmark counted requests that it never sent as unanswered

Covers K23. The benchmarks recorded it as the cluster's fault, and a model tester found the cause.

**How it showed.** Beside an object that was offered 100,000 writes/s, over 1% of its neighbours' writes had no answer. That count equalled the generator's `unsent` exactly. K21's figure may be affected too.

**Cause.** Past 50,000 requests in flight on a thread, `give_up` recorded a job as one that failed.

**Fix.** A sample says whether it was sent, and the report has `unsent` beside `unanswered`. Dropping such requests would make an overloaded run look good, so they are still
infinitely late in every latency, with the cause "generator late". A call that the Rust client itself refuses still counts as unanswered, since a user would see that refusal.

**Test.** `a_request_that_was_never_sent_does_not_count_as_unanswered`. On real processes, the first run of `scripts/drills surge` reported 43,375 unsent and 196,704 unanswered.
The hot object's own figures were not measured again.
