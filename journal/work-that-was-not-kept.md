# The work that followed 0.3.0

**The problem.** About 7,800 new lines followed 0.3.0, and never passed CI, because [a pong could vouch for an old answer](bugs/old-watch-answer-after-a-pause.md). Their commits were lost, and only their sum was left. It is `d0b1fbd1`.
It mixes fixes with speed work, and changes wire 6, disk 5 and charter 4, which have since been released.

| Option | Verdict |
|---|---|
| Keep it all, and move its changes of format behind a new version | No. Its one run on 240 machines left 1% of requests unanswered, perhaps through one of its own changes. And groups of calls in one turn are new risk on every write |
| Start from it, and revert the speed work | No. What we overlooked would stay in, and with it any change to a released format that no golden file covers |
| **Start from 0.3.0, and take each fix with its test** | Chosen. What we overlook is only a bug that stays listed |

Each fix that was taken has its file in [bugs/](bugs). These parts of the journal describe code that is only in that commit, and their figures are not today's. The hashes that they name are gone.

| Entry | Part |
|---|---|
| [call-groups](call-groups.md), [copies-in-memory](copies-in-memory.md), [cost-of-a-round](cost-of-a-round.md), [members-on-own-links](members-on-own-links.md), [variants-by-the-second](variants-by-the-second.md) | All |
| [deploys](deploys.md) | Deploying to 240 nodes |
| [large-clusters](large-clusters.md) | Appending to the charter, and bridges |
| [separate-machines](separate-machines.md) | The seventh time |
| [surge-drill](surge-drill.md) | The remedies after "The election, traced". The trace holds for 0.3.0 too |
| [tail-at-six-times-peak](tail-at-six-times-peak.md) | From "It comes with checkpoints" on |
| [listing-ids](listing-ids.md) | A listing's detour, and `roost get` of over 16 MiB |
| [plain-hangs](plain-hangs.md) | Passing an effect's output to the next leader |
| [answering-callbacks](answering-callbacks.md), [copies-off-the-driver](copies-off-the-driver.md), [crowds-that-watch](crowds-that-watch.md), [http2](http2.md), [lists-events-presence](lists-events-presence.md) | What `git show d0b1fbd1 -- journal` adds to them |
