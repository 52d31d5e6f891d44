# Two move orders for a large object undo each other

Covers `objects/two-orders-bounce`. Found by the model tester of objects.

**How it showed.** An object of 180 MB moved 9 or 10 times in a minute, while both callers got only 503. It depends on how a move's length falls among the tries. In the simulator, six of twelve sizes from 180 to 420 MiB were still moving after 90 s, three more took 5 to 9 moves, and three ended at once. So the story tries three sizes.

**Cause.** Every try of every order was parked, also those that their gateway had given up. On arrival they ran oldest first, so an abandoned try of the other order began the next move before the live try of this one was answered.

**Fix.** Only the orders that a move meets follow the object (`orders_met_at`). The source declines the rest as retryable, so they return behind those, and only if their callers still wait.

**Not chosen,** by reasoning. Answering an order that is met while another move is under way: an operator who confines an object to stop a move would get 200, and see it leave.

**Cost.** An order that waited behind another takes one more try. Not measured.

**Test.** `two_move_orders_for_a_large_object_both_return`, in `stories/move_orders.rs`.
