# Listeners heard events twice

Two model testers found one way each: one who repeated the known bugs, and one of the clients.

## A gateway's retry of a transient call

With round trips of 800 ms, a gateway sent a second try by itself, and each event came twice. A transient call leaves no record, so nothing stopped the second.

**Fix.** At first a try broadcast nothing if an earlier one might still run. That [lost events](transient-call-loses-its-event.md), so the owner now remembers which calls have broadcast.
**Test.** The story `a_transient_call_that_its_gateway_tries_again_is_heard_once`.

## A move to a gateway that is further behind

A listener's gateway was killed, and the next had slow links. It heard `97 98 95 96 97 98 99`. A client skips a new stream's first result, but batches that were still on their way to that node counted as new.

**Fix.** A new listener starts only once the owner has answered a renewal that was asked for after it came. That answer follows the earlier batches. This mends clients of 0.3 too, which numbers in each result would not.
**Cost.** Starting to listen always takes a round trip to the owner. Those who come together share one.
**A late batch.** By reasoning, one that is sent again, takes a slower path or comes from the last owner could still arrive after that answer. So the answer names the owner's last batch, and a node that lets new listeners start drops any from before it.
At first its other listeners then missed that batch. Now the answer also names the topic's last batch to that node, and newcomers wait up to a second for it. The shard's own last number would not do, since that batch may be another topic's.
`a_new_listener_gets_no_late_batch_that_was_sent_before_it_came` and `a_batch_that_a_newcomers_renewal_overtakes_reaches_only_the_older_listeners` show both rules. No run of real processes has shown the case.
**Test.** `a_new_listener_at_a_far_node_hears_nothing_that_it_may_have_heard_at_a_near_one`.
