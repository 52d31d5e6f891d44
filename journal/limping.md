# A leader that limps

**Problem.** A node that was paused for 700 ms in every 2 s never missed a promise, so it led for ever and `roost status` said healthy. With
short promises it loses its shards at each pause, and was handed them back 0.4 s after each.

## Who judges

| Option | Why not |
|---|---|
| The node, by its late wake-ups | It sees pauses and starvation. From inside, a cut looks like everybody else's failure, and a restart forgets. Not built |
| Its followers, by gaps in its heartbeats | Once it leads nothing there is nothing to judge, so it would be handed its shards back to find out. Not built |
| **The leaders that it follows** | Chosen. They ask it something all the time, whether it leads or not, and they remember its restarts |

One measure covers every ailment: by how much an answer took longer than the one before. A slow link is then one lapse, however long it
lasts. Each leader subtracts what its other followers have lost, so a limping leader accuses nobody, and a machine that stalls as a whole
changes nothing. The verdict rides on its messages, and a node limps if most say so. It then hands over by the same steps as a drain.

## What failed

- **Heartbeats alone were too rare.** Idle leaders ask every 200 or 600 ms. They took 11 s to find the pauses, and never found a node that was
  starved in a rhythm of 100 ms. A peer that has had a lapse is now asked every 50 ms for 3 s, and the pauses are found in 5 s.
- **Each limp was judged afresh.** An anchor that kept crashing waited 0.6, 1.1, 8.7 and then 3.5 s for its shards. Hence the relapse rule.
- **Fixed limits.** With every link turning slow in turn, all peers lose over a second, and differ by as much by chance. Twice a node
  limped for one heartbeat. The limits now grow with what all have lost.

## Figures

Calls from other sites to the node's objects. Before is commit e6eafbd.

| Ailment | Simulator: over 20 ms, of 16,000 from the eighth second on | Real: 50 ms beyond the path, in the first 7.5 s | In the next 7.5 s |
|---|---|---|---|
| Paused for 700 ms in 2 s | 5,623, now 0 | 22.9%, now 8.2 | 18.9%, now 2.0 |
| Paused for 90 ms in 100 | 11,921, now 0 | 53.7%, now 14.3 | 50.9%, now 2.2 |
| Cut off every other half second | 11,420, now 0 | 62.9%, now 5.7 | 58.5%, now 1.2 |
| Restarted every 2 s | 1,466, now 0 | 31.9%, now 7.1 | 7.3%, now 0 |

Real is `limp --rate 2000 --seconds 25 --slow-links 0` on ten sites and tmpfs, one run each, with other work keeping 32 cores at a load of 65.
Two earlier sets at 3,000 requests/s and a load near 120 were mostly noise: their last column was 7 to 31% on tmpfs against 16 to 52 before,
and 2 to 50% on disk against 12 to 81.

## What is left

- The node's own clients stay slow. `/healthz` does not fail, since a site's only node may be better than none.
- A node that loses less than a seventh of its time is left alone.
- Lapses are kept with all else that shards know of a peer, but links and followers still have their own timers of silence.
