# Payments: kept connections, and limits on effects

## The problem

Each `fetch` opened a connection, and a payment cost 1.1 to 1.3 ms of CPU against a target of 0.4. In a rush, 454 charges reached a slow bank at once. A model did this work.

## Connections

Five nodes on two cores were kept full for 4 s, with a mock bank at a numeric address, without TLS. One run each. Times are CPU over all nodes. **The target is missed.**

| | µs for each | In handlers' threads | Connections | Requests |
|---|---|---|---|---|
| Before | 1,323 | 682 | 11,554 | 11,554 |
| Kept connections, and [no scheduler for each run](fast-routes.md) | 564 | 293 | 848 | 16,013 |
| Also a signal and an answer's headers made only when read | 533 | 272 | 921 | 16,647 |
| An effect that does nothing | 229 | 33 | | |

| Option | Why not, or why |
|---|---|
| hyper-util's pooling client | It chooses a connection by name alone, so a change of DNS would not bind it. It has no bound over all hosts. A task serves each connection, so a dropped request might still go out |
| A list of hyper's own connections, each served by the run that uses it | Chosen. Each request is looked up and checked as before, and takes only a connection to one of the addresses that passed |

- hyper hands a request back if none of it was written. Only such a one goes on another connection, whatever its method.
- A request can cross the server's closing of an idle connection, and then fails. Connections are kept for 4 s, since many servers close after 5.
- A fetch that its route did not await was first polled outside the run, where no tenant was known, so `private_hosts` did not open its host. That was found by reading, and is fixed.

What is left is the effect's own 0.23 ms, and 0.24 in the handler, which was not profiled. A host with a name also costs a lookup for each request, on a new thread, which these runs leave out.
To keep an answer for a second would save that, but a change of DNS would then bind that much later.

## Limits

| Question | Chosen | Not chosen, and why |
|---|---|---|
| Scope | Each node, tenant and effect | The cluster: each charge would ask one object, an ocean away from most, and stop when that is cut off |
| Where they wait | In the core's [queue](effect-queue.md), in a lane for each limited effect | At a semaphore in the handler: the wait would use up the timeout and a place. In the one queue: it would hold up other effects |
| Rate | Evenly spaced, at 99% of the limit, so that 10 ms of lateness can be made up and no second has more | A bucket of a second's worth, which lets twice the limit through in one second |

Thirty clients placed 3,000 keyed orders by a route, with `maxAtOnce: 20` and a bank that takes 0.2 s. The owners' node was killed after 3 s and started again 3 s later.
Before the kill the bank had 20 connections and at most 20 charges open. Afterwards it had up to 80, since four nodes took over: that is the price of the scope.
Each order was placed once and paid, and the bank saw 19 charges twice, as many as were open at the kill.
