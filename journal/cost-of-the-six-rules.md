# What the six rules cost

**Question.** Several of the rules lie on a request's path: every reply has a stamp, a call that reads the time stores it, and asks are counted. One dilated run of the full size, on a busy machine and with a flawed instrument, had also shown 2,202 bytes a request against the release's 1,846.

**Method.** Release builds of 75bce239 and ecfc5de8 took turns on a machine with 32 cores that ran nothing else, under one generator. Each run was `scripts/bench on-sale` on `one-metro.json` for 10 s, with 100,000 objects and five cores a node, on seeds 1 to 6. Every answer was right, and nothing was shed. Bytes are all that crossed loopback.

| Requests/s a site | Build | Near writes' p99, by seed, in ms | Median p50 | µs a request | Bytes a request |
|---|---|---|---|---|---|
| 8,333 | 0.4.0 | 22.5, 13.8, 7.8, 11.1, 16.8, 7.7 | 6.6 | 200.5 | 1,247 |
| | With the rules | 13.7, 11.6, 8.1, 13.2, 7.4, 8.5 | 5.3 | 200.0 | 1,282 |
| 25,000 | 0.4.0 | 12.6, 11.1, 11.5, 11.7, 11.0, 12.9 | 6.7 | 119.1 | 1,046 |
| | With the rules | 13.3, 9.7, 11.7, 11.5, 9.3, 11.3 | 6.6 | 118.8 | 1,048 |

**They show no difference.** The host withheld much processor time from four of the release's runs at 8,333 and from two of the others, so the better median there is no gain. In the two pairs that were both quiet, the rules' build used 2 to 4% more processor time and was 0.3 to 0.8 ms slower at p99, so a small cost is not ruled out.

**Not measured:** the rules one by one, a running backup, whose stamps go with every message between nodes, later fixes, and any cost that grows with the number of sites. The rise in bytes compared a window of 1 s with one of 3 s, and bytes are higher while copies first fill. Two full-size runs with equal windows would settle it.
