# Trying the new threads

A model that wrote none of it tried the new threads, runs of calls, the door and the priorities on real processes. It used debug builds of 5 to 15 nodes, most with 8 cores and most in two metros or more, on one overloaded machine.
**It found no loss, wrong answer, crash or hang.** That took 75 minutes, so it shows no more than the table does.

## What was run

The outside checker recorded 1,882,395 calls in 54 runs, beside 431 kills (283 with a power cut), 403 pauses, 232 partitions, 137 bad disks and 61 clock steps.
435,402 of the calls were on 0ed994d9, after the last change to elections, and every check held for those. 421,708 were on 3e89de8f, or on 0830a960, which has the same nodes. The rest were on d24f5cf4, e869184c, and two merges of the branches that became it.
The checker caught all its forgeries, and syncs that lie still fail it.

| Promise | How it was tried | Outcome |
|---|---|---|
| A run is as its calls one by one | Bursts of up to 600 calls to one object, in Rust and TypeScript, over WebSocket, HTTP/2 and pipelined HTTP/1.1. They had repeats, rival keys, refusals, panics, timers, and slow and hung handlers. Each answer says what its handler found, which must be a state of the object's final history | Held, through moves, deploys and faults. A breakpoint showed that runs formed |
| Three sites sync first | The disks of all sites but two hung, 174 times. Some hangs ended in a power cut that emptied those two | None of 9,613 writes that were sent in a hang showed before its end |
| `not_applied` is true, and no rank starves | Floods of each priority, and users who lack the right to a high method | Held. 99% of high calls were served, 34% of plain ones and 26% of low ones |
| The door takes what it took | 246 odd requests, whole and in pieces, to this build and to 0.4.0. Then 22,675 mutations of them, beside checked calls | The same statuses, and no panic |
| Tenants share no connection, and `fetch` repeats nothing | Three tenants' routes answered 31,548 requests beside kills, and called a mock that drops, delays and closes | Held, and so did effects' limits |
| A rolling upgrade | Four from 0.4.0, with both releases under faults, and `finish-upgrade` too | Held |
| The TypeScript on-sale | The guide's commands. Then 7,099 buyers in two runs, beside kills and a bank that loses answers | Each seat and cent was right |
| Earlier losses stay closed | Their 15 scripts | All hold |

`roost bench` checked another 1.1 million requests at 20,000 and 40,000 a second beside one run's faults, and found no wrong answer.

## What failed

| Failure | Cause |
|---|---|
| In three runs, answers took up to 6.0 s, where 5 are promised | Not settled. The recorder itself stood still for up to 2.5 s in the worst. Later runs of such loads kept the limit |
| Five calls got `gateway_busy` during another node's drain | Their node was starved, and had taken 0.5 s over calls for seconds |
| `roost recover --without` failed after 30 s, twice | Every machine had rebooted. In the first seconds `roost status` can advise that command, though `accept-time` must come first. The runbook's order works |
| A watch never caught up, pipelined calls were late, and imports stayed shut | Faults of the checker: it listened on a socket that had just closed, timed calls that wait for each other, and gave `resume` no payment server |

Two checks of presence held while judging nothing, since their streams lacked `renewals=on`. Read the counts, and not just the verdicts.

## What was not tried

- Release builds, TLS to clients, separate machines, and the recorded load at over about 3,000 calls a second.
- Slow clients and the limits on memory. A connection's move between client threads, and a hot object's move apart, were not seen to happen.
- An upgrade with a deployed app or a backup, since the build of 0.4.0 had no sandbox. The only asks that crossed one were Larkspur's.
- Members that a build lacks, beyond two of the scripts. A flattened `None`, and a proxy in front of Roost's own clients.
- Full disks, a new metro, keys near the end of their life, and the sandbox's new globals.
