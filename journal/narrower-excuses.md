# Narrower excuses for a wrong time in the simulator

Since this was written, the excuses for a start with no keeper [have gone](loosened-checks.md#checks-of-the-time), and b739cb01 has kept each excuse to the nodes that it can have reached.

The simulator excuses a wrong time after an accepted jump, a start with no keeper, or steering by three wrong clocks. One excuse covered every node, so it missed most leaps of a healthy metro.

**What we tried.** Each node has its own excuse. One is granted to a node's *kin*: those that a chain of shards links to it at that moment. A node that becomes kin later inherits a time that is within 10 s of its own. It inherits a farther one only as it starts, and with no keeper of its own time among its kin.

It stopped at once at the leap that [a foreign founder](bugs/keepers-follow-a-jump.md#what-is-left) causes, which the present check excuses. Of seeds 1500000000 to 1500001999, on 76932c49 with the rule against foreign spares, two failed:

| Seed | Cause |
|---|---|
| 1500000823 | A loss: [a lone setback](bugs/lone-setback-follows-a-jump.md). The cluster had one metro, so the present check probably fails there too. We did not run it. |
| 1500000903 | The check's own mistake, by our reading of the log. A node was added at the instant of an accepted jump back, so it was not yet kin. It began with the old time, and rightly followed the jump 2 ms later. |

No seed showed a healthy metro leap. The check is left out while seeds fail with it. To finish it, let a node that begins to keep the time inherit the whole excuse of kin whose time it shares.
