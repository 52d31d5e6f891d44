# Votes and copies did not go round a cut link

Covers `replication/cut-link-no-failover`, `replication/cut-link-no-recovery`, `replication/cut-link-no-copy` and `core3/known-cut-link-stops-failover`. Found by the model tester of replication, and again by one of the core.

**How it showed.** Three survivors with one cut between them elected nobody, in 4 runs of 5. After three restarts, 8 of 20 shards waited with all five members up. A member with an empty disk stayed unfilled for 40 s. All ended as soon as the link healed.

**Cause.** Votes and bulk copies always went direct. Only a member that reached all the others could then win, and an end of the cut refused it for a shorter log, or for a later place in the succession. Heartbeats did take the detour, so the unfilled member was never silent, and was not replaced.
Three more things would have kept a relayed vote from arriving. Votes, pings and heartbeats on a direct link were not watched, so nothing noticed the cut. A silent link that only shards used was never searched through relays. And no shard's message took a detour that added over 40 ms.

**The fix.** Every message of a shard takes its link's path. It is watched if the peer has not been heard for 700 ms, and counts as a use of a silent link. Relayed votes are safe, since a lease runs from the leader's sending.
The comparison of logs and the votes of a recovery are as they were. The wire is unchanged, and the last release takes and relays these messages, though it sends its own votes and copies direct.

The bar on long detours had a reason: a leader that is cut from its metro would keep its lease by way of another continent, and be slow for as long as the cut.

| Option | Why not, or why |
|---|---|
| Keep the bar | With five distant sites every detour is long, so one cut still stops a recovery. |
| Lift it, and have such a leader hand over | It cannot tell whether another would do better. If none would, the lead goes round for ever. |
| **Lift it after 1.5 s** | The lease has gone by then, and whoever can do better has won. |

The cut-off member then catches up by the detour, and is first in the succession. So it must not be handed the lead back, nor win the next election. The links tell the shards which peers are far round.

**What went wrong on the way.** The first version probed every silent member at full pace behind a full network: 8,300 probes against 3,000, and the story of a collapse recovered a second too late. Shards now start no search while the network is full.
That alone changed nothing in the story. Slowing all searches to four probes a second there did: four seeds then recovered as soon as before, or sooner.
Five stories of planted bugs and old disks had kept members apart with a cut link. They now bar relays too, and assert what they did.

**Cost.** A dead member is probed twice a second, directly and by a relay, until it is replaced. A copy may pass through a third site, also on a planned path. A shard that needs a long detour waits 1.5 s for it. Throughput was not measured.

**Left.** Two nodes of one site have no relay between them. They are never both voters for long, but a gateway cannot reach a leader beside it across such a cut.

**Tests.** `cut_links.rs` in the simulator's stories, with the lead about a learner across a cut link, which was real. `run_hindered_outage` is a new random story: a site and a machine fail beside a cut link or slow disks, and no call may fail.
