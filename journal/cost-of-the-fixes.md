# What the fixes since 0.3.0 cost

Three runs of each build in turn, on a 32-core AMD EPYC machine that ran nothing else of ours. Both were plain release builds in eight codegen units. The cluster was one metro with five cores a node, and each run measured 5 or 6 s.
The new build is f4c7ffba for the on-sale and the watchers, and cb0f7e03 for the rest.

| Load | Figure | 0.3.0 | With the fixes |
|---|---|---|---|
| `on-sale` at 8,333 a site | Near writes' p99, ms | 7.0 · 8.1 · 7.5 | 7.2 · 6.9 · 7.2 |
| | Requests/s for each core | 4,879 · 4,720 · 4,747 | 4,762 · 4,918 · 4,782 |
| `register` by WebSocket, 100 bytes, at 4,000 a site | Writes' p99, ms | 4.6 · 4.5 · 4.9 | 4.6 · 4.4 · 4.7 |
| `register` by HTTP/2, 32,000 bytes, at 200 a site | Writes' p99, ms | 5.0 · 4.8 · 5.3 | 5.2 · 5.1 · 5.3 |
| | Requests/s for each core | 799 · 807 · 750 | 738 · 749 · 756 |
| 10,000 `watchers` by HTTP/2 | Delay's p99, ms | 99 · 117 · 95 | 95 · 99 · 146 |
| | A node's MiB | 48 · 47 · 48 | 52 · 51 · 53 |
| The same by WebSocket | Delay's p99, ms | 132 · 91 · 150 | 113 · 89 · 97 |
| `turn_cost`, TypeScript | A hold, µs | 16.1 · 16.0 · 16.9 | 16.4 · 17.2 · 18.3 |
| | 1,000 objects, ms | 3.5 · 3.5 · 3.6 | 3.4 · 3.5 · 3.5 |

Only the memory of event streams lies wholly outside the old range: about 2 KiB more for each. Large values and a TypeScript hold may cost 6 or 7% more, which three runs cannot tell from noise.

Routes, effects, listeners and large moves were not timed. A model tester saw a keyed call of a read-only method take twice as long, as [its fix](bugs/repeat-says-not-applied.md) implies.

## After the fixes to outages, guards and backups

The same method, with 89e083d5. Its runs waited 3 to 8 s in all for a processor, and 0.3.0's up to 3 s, so the host was busier for it.

| Load | Figure | 0.3.0 | With the fixes |
|---|---|---|---|
| `on-sale` at 8,333 a site | Near writes' p99, ms | 7.1 · 7.7 · 7.0 | 8.3 · 8.0 · 7.4 |
| | Requests/s for each core | 5,099 · 4,665 · 4,867 | 4,680 · 4,780 · 4,710 |
| `register` by WebSocket, 100 bytes, at 4,000 a site | Writes' p99, ms | 4.4 · 4.6 · 4.7 | 4.9 · 4.8 · 4.7 |
| `register` by HTTP/2, 32,000 bytes, at 200 a site | Writes' p99, ms | 4.9 · 5.0 · 5.1 | 5.4 · 5.5 · 4.9 |
| `register` by HTTP/1.1, 300,000 bytes, at 30 a site | Writes' median, ms | 8.5 · 8.7 · 9.0 | 10.9 · 10.1 · 9.8 |

The largest writes take about 1.4 ms longer. They now cross [in parts](bugs/large-timer-turn-stops-shard.md), which we did not time by itself. The other tails are 0.2 to 0.9 ms longer at the median run, and their ranges touch or overlap.
Routes, effects, lists, presence, TypeScript turns and the [paged reading of mail](bugs/waiting-mail-stops-healthy-metro.md), which came later, were not timed.
