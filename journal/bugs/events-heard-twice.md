# Listeners heard events twice

Two model testers found one way each: one who repeated the known bugs, and one of the clients.

## A gateway's retry of a transient call

With round trips of 800 ms, a gateway sent a second try by itself, and each event came twice. A transient call leaves no record, so nothing stopped the second.

**Fix.** A transient try broadcasts nothing if its gateway says that an earlier one may still run. Remembering tries at the owner was rejected, since a failover or a move forgets them.
**Cost.** If the first try was lost with its owner, so are the call's events.
**Test.** The story `a_transient_call_that_its_gateway_tries_again_is_heard_once`.

## A move to a gateway that is further behind

A listener's gateway was killed, and the next had slow links. It heard `97 98 95 96 97 98 99`. A client skips a new stream's first result, but batches that were still on their way to that node counted as new.

**Fix.** A new listener starts only once the owner has answered a renewal that was asked for after it came. That answer follows the earlier batches. This mends clients of 0.3 too, which numbers in each result would not.
**Cost.** Starting to listen always takes a round trip to the owner. Those who come together share one.
**What is left.** By reasoning, a batch that is lost and sent again, or that takes a slower path than the answer, could still come after it.
**Test.** `a_new_listener_at_a_far_node_hears_nothing_that_it_may_have_heard_at_a_near_one`.
