# Where effects wait

A node runs 1,024 effects at once. [A rush](bugs/larkspur-rush-stops-payments.md) showed that the rest waited in the wrong place.
The options below were weighed by reasoning. Only the last was built and measured.

| Option | Why not, or why |
|---|---|
| Start the 10 s in the driver when the effect gets its place | The core still restarts it every 10 s, so each waits several times over, and the error of an earlier run does not count. |
| The same, with one entry for each key that takes the latest run's number | The queue holds every effect's arguments, up to 4 MiB each. It outlives the node's lease, so a former owner could begin an effect a minute after its callback had heard that it failed. Runs that never began still lengthen the backoff. The simulator sees none of it. |
| The core keeps the places, and logs a run when it has one | Chosen. An entry is an object's key and two numbers, it goes when the leader does, and no stored row changes, so the last release can take over at any moment. |

An object's due tasks come before its calls, so a waiting effect cannot stay due. It gets a later task, which also lets the next owner find it. At a
fixed 5 s, a backlog of 100,000 would cost 20,000 writes a second. So the wait is 1 ms for each effect in the backlog, which holds that to 1,000.

## When to refuse

| Rule | Why not, or why |
|---|---|
| The oldest has waited 5 s | It says nothing during those 5 s. At 5,000 orders a second that admits 25,000, or a minute's work at 410 a second. |
| The backlog times the mean run is over some seconds | The mean is unknown or stale just when it matters: at the start of a rush, and when a bank hangs. |
| 8,192 wait | Chosen. It needs no estimate. The last begins within 80 s even if all ahead of it time out, and within 20 s at 2.5 s each, against Larkspur's lock of two minutes. It is twice what one turn may start. |

Refusing until the backlog has halved would turn everyone away for 10 s at a time. So refusal has no hysteresis, and only the status and the gauge stay on for 5 s.

The queue is first come first served across tenants and kinds of effect. A lane for each would let payments pass a flood of emails, but a request that only
sends a message names no lane, so refusal would still be by node.
