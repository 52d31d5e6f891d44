# Three times the capacity, and a site lost midway

`scripts/drills surge` puts five nodes on one core, and measures what they serve of the rough on-sale. A fresh cluster then gets 1,000 requests/s for 12 s, three times its capacity
from plain clients for 12 s, and 1,000 again. Its busiest site is killed in the middle. It passes if no answer was wrong, load alone caused no election, and every second from the
sixth after the surge is normal: all answered, with a p99 within twice the worst before.

Every run is here. Other work kept the machine at a load of 60 to 130. No answer was wrong in any, and load alone caused no election.

| Run | What differed | Capacity | Elections after the kill | Seconds until normal |
|---|---|---|---|---|
| 1 | No link-time optimisation. Capacity was the best second of smooth traffic. The generator left 43,375 unsent | 9,245 | 6 | **6** |
| 2 | Six threads in the generator, so none unsent | 9,245 | 5 | **Not in 12** |
| 3 | Capacity was the best second of rough traffic. Data in memory | 10,008 | 8 | **Not in 12** |
| 4 | The same, under a profiler | 10,000 | 4 | **Not in 12** |
| 5 | **As it is now:** a release build, data on disk, and capacity is the median second | 13,117 | 6 | **10** |
| 6 | The same | 8,077 | 6 | **7** |
| 7 | The same | 8,877 | 7 | **11** |
| 8 | As 5, but a gateway serves one late call in 32, not in 8 | 13,117 | 4 | **9** |
| 9 | `--holding-back`: clients hold back as the Rust client does, and do not retry | 11,082 | 6 | 2 |
| 10 | The same | 8,368 | 7 | 1 |
| 11 | The same. It then served about 8,500, so the surge was nearer twice its capacity | 6,384 | 6 | 2 |

The dead site led about four shards. Elections beyond those were not traced. Under the surge the script's own reads of `/metrics` were slow, so the kill came up to 2 s after the middle.

**So the check holds for clients that hold back, and fails for plain ones** ([K22](bugs/k22-slow-recovery-from-plain-clients.md)).

`roost bench limp` at 3,000 requests/s, on five nodes and two cores, still found exactly one node to limp under `pauses` and under `starvation`.
