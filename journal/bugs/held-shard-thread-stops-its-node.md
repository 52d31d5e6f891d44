# One held shard thread stopped its whole node

**Who found it.** A model that reviewed the design of 0.5.0. It held a busy shard thread for 2 s, fourteen times, and twelve times the node stopped answering for other sites' objects within 0.43 s.

**Cause.** A runner is locked through each step, reads of the store included. Every 500 ms the task that notes landmarks took the core's lock on the driver's thread, and then waited for every runner's. `/metrics`, a node's report, an unhealthy `/readyz`, an export's cut, a listing, a new leader's loan, a leader's return and a stop all waited in the same way. So one slow read, or one withheld core, stopped the node's heartbeats, its following and its gateway.

**Fix.** The driver waits at most a millisecond for a runner, and whatever needs one tries again later.

| Who needed the lock | Now |
|---|---|
| Questions about led shards | `Hub::with_runners` holds every runner first, or sleeps for 10 ms. The task waits, and the driver does not |
| `/readyz` | It goes by the leaders' summaries, and takes no lock |
| A new loan | The replica goes through a channel, which whoever next locks the table empties |
| A leader that has stepped down, or whose shard is void | It is recalled as a stuck one is, by the one path that already tried again |
| A stop | It gathers the replicas as a checkpoint does |

| Option | Verdict |
|---|---|
| Answer every question from the summaries | Status, failed work and cuts would each need a copy in every report, on the path of each request |
| Step down if no runner can be locked for a loan | A node with one busy runner would lose elections that it had won |
| Wait longer at each try | Status would come sooner from a starved node, at the price of stalls in its driver |

**What it costs.** `/metrics` and `roost status` get no answer from a node while one of its shard threads is held. Each try may cost the driver a millisecond for each runner.

**What is left.** Short locks are still shared with other threads: the store's, the inbox's, the rota's, and the core's for a health check on a client thread. A thread that is stopped within one of those still holds the driver up. Only shard threads were held in a test.

**Test.** `a_shard_thread_that_is_held_in_a_step_stops_nothing_else_of_its_node`. Its node's log never returns from one line, which an owner writes in the midst of a step.
