**Open.** Two move orders for a large object undo each other.

Covers `objects/two-orders-bounce`. Found by the model tester of objects.

**How it shows.** An object of 180 MB moved 9 or 10 times in a minute, while both callers got only 503. It depends on how a move's length falls among the tries. In the simulator, six of twelve sizes from 180 to 420 MiB were still moving after 90 s, three more took 5 to 9 moves, and three ended at once. So the story tries three sizes.

**Cause.** Every try of every order is parked, also those that their gateway has given up. On arrival they run oldest first, so an abandoned try of the other order begins the next move before the live try of this one is answered.

**A fix.** On arrival, answer the orders that are met first, and decline the rest as retryable.

**Test.** `known_bug_two_move_orders_for_a_large_object_both_return`, in the simulator's stories.
