**Open.** A confinement returns while older copies are still outside it.

Covers K41. Found by a model's reading, and shown only in the simulator.

**How it shows.** A plain id is written and then confined. Two seconds later its registrar's five members, on another continent, still have the value. And a node that is cut off keeps its snapshot copy after the order has returned.

**Cause.** A first write [runs at the registrar](../birth.md) and leaves through its outbox, whose acknowledged records are removed with the next entry or after 10 s. The log keeps them until a checkpoint. A confinement waits for no copy to go.

**A fix.** Two first writes must meet somewhere, but the id could be registered before any data is sent, at the cost of a second distant round trip. A cut-off copy cannot be erased, so the order could wait until every copy has gone or lapsed. The second test allows for that wait.

Neither has been attempted. By reasoning, a leader cannot tell which nodes hold copies, since holders pass them on and it forgets its subscribers at a failover. So every confinement of an object with data would have to wait about 12 s,
which is longer than a request may take. Trimming the outbox sooner would pass the first test, and leave the value in the log.

**Tests.** `known_bug_a_confined_objects_first_write_is_not_kept_at_its_registrar`, `known_bug_no_snapshot_copy_is_outside_a_confinement_once_its_order_has_returned`, in the simulator's stories.
