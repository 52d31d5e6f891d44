# After a surge of plain clients, service takes over 5 s to be normal

**Fixed** since this was written: [the drill's entry](../surge-drill.md#a-collapse-that-the-drill-passed) has the causes. Covers K22, seen in [the measurements of overload](../one-rule-for-load.md), and again by [the surge drill](../surge-drill.md).

**How it shows.** Five nodes on one core get three times their capacity for 12 s, from clients that never hold back, and lose a site. They answer about a third of their capacity, and are normal
7 to 11 s after the surge. No answer is wrong. K22's elections are gone: load alone caused none in eleven runs.

**Cause.** A refusal costs about a third of an answer, so a node cannot even refuse three times its capacity. In one run 30,000 calls a second were offered and 20,000 were handled. The rest waited
in connections, and the nodes still refused 7,000 a second some 9 s after the surge. A new call waits behind those, and is then told to return in 30 to 60 s, since the schedule of returns is full.

**What failed.** Serving one late call in 32, not in 8, to leave more time for refusals. Answers fell to 1,100 a second from 3,300, and recovery took 9 s against 10. It was undone.

**Not tried.** Cheaper refusals, and closing a connection whose backlog is seconds deep. That would leave its writes in doubt. A proxy that limits its rate keeps such a flood from the nodes.

**Test.** `scripts/drills surge` exits 1. CI has none, since the cause is processor time in the HTTP server, which the simulator does not have.
