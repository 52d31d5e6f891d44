# Checks that were loosened after a failing run

A model reviewer listed these in d031bd6. Each was put back, or judged by a model tester who had not written it.

| Check | What became of it |
|---|---|
| Two wrong clocks (b96c1d1, a485d33, 6f7b53e) | Put back, and [the rule for the time](kept-time.md) was changed |
| Tombstones in the check of what is backed (faf3fc4) | Kept. The old check was wrong, and nothing relies on a tombstone's `backed` |
| The rejoin drill's limit, from 45 s to 120 | Put back. A starved leader [still copies slowly](bugs/k25-slow-return-under-load.md), so the drill can fail on a busy machine |
| The audit's wait for repair (fbac28c) | Kept. It is 4 s looser where sites have several nodes, since a leader tries a dead member's siblings first, and stricter for confinements |
| The audit's wait for a site to lead (0dba76c) | Kept. The old one could kill the wrong nodes |
| A flood's limit for a move (1d88003) | Kept, and looser than it need be: the old one gave two moves the time of one, but now any detour starts the limit again once, and not only an earlier order |
| The allowance for dead bytes (ed9ad05, 077bf33) | [Put back](bugs/k42-space-that-stays.md). The exception for large rewrites stays |
| The bounds of the three-hop model (d3f09b4) | [Put back](three-hops.md), and it passes |

## Checks of the time

A model reviewer listed three more in 75bce239. They were put right with [the rule for time that no clock measured](an-operators-word.md).

| Check | How it had been loosened | Now |
|---|---|---|
| A leader's time after a start (5c1fda8a) | A late start was excused if every keeper was cut off. | The excuse is gone, with every other for wrong wall clocks at a start. Only a founding, a false word, steering and paused monotonic clocks are left. |
| Service within 10 s of a recovery without some nodes (98cea0e9) | It mended the clocks, might accept the time, and gave 10 s more. | One limit of 10 s covers the operator's steps too. |
| Health within 15 s of healing (83e4e8ba) | Any doubt after enough far jumps let it mend every clock, and accept the time. | It gives an order only from a right clock, and mends clocks only if no waiting node has three right ones. |

The last two take a step only if a node waits and none has the time. They then assert, by the simulator's own record of boots, that every member's machine has rebooted or lost its data folder.
There is one other case, in which those two checks are still looser than before 83e4e8ba: exactly one node has the time, and three wall clocks of a shard are over 10 s ahead of it. Serving there would be wrong after a pause.

One more check changed with that rule. `what_is_not_yet_shipped_outlasts_checkpoints_and_a_power_cut` counted a backup's windows as soon as any later time could be restored. Under other dice that was a new base, whose log had yet to be shipped.
It now ships for up to a second until there is one window, which a real gap never gives.
