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
