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
