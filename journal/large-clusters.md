# What grows with the sites

`roost add` of a site took 13 s at 240 sites and 57 s at 480, with all nodes on eight cores. Idle nodes had a link to nearly every other.

## Why a change was slow

A new site is three changes, and every node did this for each:

| Work | Grew with | Now |
|---|---|---|
| Finding the best relay for every pair of sites | The cube of the sites | Only if a site is new, has other round trips, or enters or leaves service. Each pair then looks at that one relay. |
| Ranking all sites from each | The square, and a sort | In the same cases, starting from the last order. |
| Both once more **on the driver**, to see whether the news held stored shapes | The cube | That copy only counts changes of the map. |
| Telling every link at once, and copying the configuration for each peer that told it | The links, times the size of the change | 16 random links are told at once, and the others before their next message. Known news is dropped as it is read. |
| Writing `charter.json` whole | The square | Unchanged. |

The third was the worst: it held up every request and lease of the node. A real cluster's sites each correct their round trips after it is founded, so it would have come hundreds of times.
The update gives exactly the paths that a fresh search does, since nodes of 0.2.0 must choose the same founders. A test compares them over 600 random changes with many ties.

One node's work in ms, by the simulator's example `growth`. Each is the least of nine, in a build with assertions on a busy machine:

| Sites | Any change, before (done twice) | New site | New node | Enlisting it | Encoding the map |
|---|---|---|---|---|---|
| 240 | over 7.3 | 0.8 | 0.1 | 0.9 | 3.0 |
| 480 | over 48.9 | 2.9 | 0.4 | 3.5 | 17.3 |

With 240 real nodes on eight cores, one run each, `roost add` of a site went from 11.2 s to 3.2, and each node's CPU time until all had enlisted it from 0.38 s to 0.15. The two builds differ in other changes too,
and the nodes were less settled in the slower run. 480 and 1,000 real nodes were not run.

What is left still grows with the square, since the map has a table of all pairs.

## Why idle nodes have so many links

Each region has up to eight holding sites, whose nodes fetch every shard's list about every ten minutes. So a holder has a link to every node, and every other node one to each holder. Regions are
bounded by geography, so the cluster's links grow only as its sites do once the regions are full. In the simulator, on drawn topologies:

| Sites | 30 | 240 | 480 |
|---|---|---|---|
| An idle node's links, mean | 28 | 211 | 319 |
| Its packets a second | 26.8 | 27.0 | 26.8 |

I left the links open. An idle one sends nothing and is not polled. Closing them, or passing lists on through regions, would move some 200 handshakes for each node into the opening second of a sale,
and add their round trips to each site's first far request. Neither was built, so that is reasoning and no measurement.

## An idle node misses its budget

The aim was 40 MiB and 0.5% of a core among 240. In four runs a node had 41 to 44 MiB resident, of which 14 to 16 were its own and the rest the shared binary's pages. The calmest run took 1.1% of a core, at 36 packets a second, nearly all on the driver.
In the others the machine was full, and a node took 2 to 3% at 68 to 190 packets: probes and relayed packets rose up to tenfold, presumably since starved peers look like slow links. Each probe for a detour sorts a path through every site.
The profile was otherwise flat. Nothing here was changed for it.
