# What the first fixes of 0.6.0 cost

Some eighty fixes came together, and a few touch a call's path: users' reads carry their claims, each logged byte is counted against the disk's room, and a route's keyed write looks up a second row. A model timed them together, and none by itself.

The two builds ran in turn on a 32-core AMD EPYC with nothing else to do, in 16 codegen units and with one generator. Every answer was right, and nothing was shed.

```sh
TOPOLOGY=topologies/one-metro.json CORES=25 RATES=8333 scripts/bench on-sale --objects 100000 --seconds 15 --seed 1
```

| Three runs | b0f5fb7a | 8ffd44d7 |
|---|---|---|
| Near writes' p50, ms | 4.80, 4.74, 4.75 | 4.80, 4.72, 9.16 |
| Near writes' p99, ms | 6.64, 6.54, 6.58 | 6.71, 6.55, 34.59 |
| Snapshot reads' p99, ms | 2.25, 2.10, 2.60 | 3.11, 2.68, 11.56 |
| Nodes' µs for each request | 261, 261, 259 | 266, 264, 223 |
| Seconds spent waiting for the host's processors | 0.6, 0.3, 0.2 | 3.8, 0.3, 129 |

The host starved the third run of the new build. By the other two, writes cost at most 2% more, which so few runs cannot establish. Snapshot reads' p99 was worse in every pair, and that is untraced. The full size was not run.
