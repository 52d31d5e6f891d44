# Two fixes to watches and events cost too much

**Found by** a model tester of e8ad1fc9. Neither was released.

## New listeners drew their object away

Twenty new listeners a second pulled an object overseas from its writer. Each now waits for a read at the owner, and reads count as demand.

**Fix.** A read that only listens does not count.
**Test.** `a_stream_of_new_listeners_does_not_draw_an_object_from_its_writer`, which fails with the fix taken out.

## Failing watches used up their tenant's quota

Sixty watches of a method that ran out of time each [ran again](watch-keeps-passing-failure.md) every 3 s, and the tenant's other calls got 429.

| What we tried | Result |
|---|---|
| Let the pause grow to ten minutes | A cheap method no longer recovered within 4 s |
| Let it grow to a thousand times the run | Each watch still began at 0.1 s. A second tester saw 30 to 45% of calls refused for 30 s |
| **One budget for a tenant's retries** | The story's 481 runs in 30 s fell to 70 at most, of which 61 are first runs |

**Fix.** Retries wait in line for 0.5% of the time. Runs of under 5 ms have a line of their own, so a costly method does not hold up a cheap one. A retry that succeeds refills the budget, so all recover soon after the first.
A failure at a newer version keeps its place. Before, by reading, each write doubled the pause.

**Cost.** If sixty costly watches fail for good, one among them that failed by chance waits about seven minutes, or until the next write.
**Test.** `many_watches_that_run_out_of_time_are_retried_within_one_budget_and_all_recover`.
