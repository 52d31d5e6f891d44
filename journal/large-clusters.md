# What grows with the sites

Some of this describes `d0b1fbd1`, whose changes for speed [were not kept](work-that-was-not-kept.md).

`roost add` of a site took 13 s at 240 sites and 57 s at 480, with all nodes on eight cores. Idle nodes had a link to nearly every other.

## Why a change was slow

A new site is three changes, and every node did this for each:

| Work | Grew with | Now |
|---|---|---|
| Finding the best relay for every pair of sites | The cube of the sites | Only if a site is new, has other round trips, or enters or leaves service. Each pair then looks at that one relay. |
| Ranking all sites from each | The square, and a sort | In the same cases, starting from the last order. |
| Both once more **on the driver**, to see whether the news held stored shapes | The cube | That copy only counts changes of the map. |
| Telling every link at once, and copying the configuration for each peer that told it | The links, times the size of the change | Eight random links (at first 16) are told at once, and the others before their next message. Known news is dropped as it is read. |
| Writing `charter.json` whole | The square | A change is [appended](#appending-to-the-charter). |

The third was the worst: it held up every request and lease of the node. A real cluster's sites each correct their round trips after it is founded, so it would have come hundreds of times.
The update gives exactly the paths that a fresh search does, since nodes of 0.2.0 must choose the same founders. A test compares them over 600 random changes with many ties.

One node's work in ms, by the simulator's example `growth`. Each is the least of nine, in a build with assertions on a busy machine:

| Sites | Any change, before (done twice) | New site | New node | Enlisting it | Encoding the map |
|---|---|---|---|---|---|
| 240 | over 7.3 | 0.8 | 0.1 | 0.9 | 3.0 |
| 480 | over 48.9 | 2.9 | 0.4 | 3.5 | 17.3 |

With 240 real nodes on eight cores, one run each, `roost add` of a site went from 11.2 s to 3.2, and each node's CPU time until all had enlisted it from 0.38 s to 0.15. The two builds differ in other changes too,
and the nodes were less settled in the slower run. 480 and 1,000 real nodes were not run.

Applying a new site or its enlistment still passes once over the table of all pairs, off the serving threads: about 0.3, 1, 5 and 40 ms at 120, 240, 480 and 1,000 sites.
The command also reads that table, and the new node must be given it.

## Appending to the charter

| Option | Why not |
|---|---|
| Leave out what can be worked out | The round trips are most of the file, and finding all paths again takes 0.6 s at 1,000 sites |
| A second file, replaced at each change | Its cost grows with the changes that it holds, and an operator who copies `charter.json` gets half |
| A file for each change | The same trouble with copies, and an old charter could meet newer files |
| **Lines after the whole, each in its own 4 KiB blocks** | Chosen. A torn write cannot reach an earlier line |

The file is replaced once the lines reach an eighth of it, so a change costs at most nine times its own blocks on average, at any size. A new site appends 12 KiB at 120, 240 and 480 sites, and 16 KiB at 1,000.
It used to write the whole three times: 3 MB at 240 and 11 MB at 480. A damaged last line looks like a torn one and is dropped, so fences, waivers and landmarks still replace the file. So does a process's first change.

Reading the code showed two more costs that a fresh cluster hides. A real one's history holds a correction for up to every pair of sites. Each command sent **all** of that history to **every** node,
and each change copied it. A command now sends its last change, and the rest only to a node that refuses that. Copies share the history.

An app's history grew by about 1 KB with each deploy, for ever. Now every hundredth change is a summary, and nodes keep only the tenant's name for each change before it, since a change's place is its number.
A node that was away gets those names and the summary in one piece of news. The ledger's five copies keep everything.

## Why idle nodes have so many links

Each region has up to eight holding sites, whose nodes fetch every shard's list about every ten minutes. So a holder has a link to every node, and every other node one to each holder. Regions are
bounded by geography, so the cluster's links grow only as its sites do once the regions are full. In the simulator, on drawn topologies:

| Sites | 30 | 240 | 480 |
|---|---|---|---|
| An idle node's links, mean | 28 | 211 | 319 |
| Its packets a second | 26.8 | 27.0 | 26.8 |

At first I left the links open, since closing them would add three round trips to each first far request. But that was already so for the pairs in which neither is a holder: a third of them at 480 sites.

### Bridges

Beyond 64 sites, lists now travel through the distributor that already carries a leader's hints and snapshot streams to a region. So two far nodes have two nodes that are linked to both: each one's distributor in the other's region.
While their own link opens, datagrams cross the better of those. By the same example, on drawn topologies (seed 7):

| Sites | 120 | 240 | 480 | 1,000 |
|---|---|---|---|---|
| An idle node's links, mean | 39 | 60 | 74 | 89 |
| The most that any has | 113 | 235 | 465 | 292 |

The mean follows the number of regions, which geography bounds, and the size of the node's own. A region's only site is still linked to every node, and so is the ledger's owner in a real cluster.

| Way round a link that is opening, on `world-240` | Added to the round trip: median | p90 | p99 |
|---|---|---|---|
| The distributor in the sender's region | 4.8 ms | 20 | 36 |
| **The better of the two** | 2.0 ms | 12 | 25 |

With 70 real nodes on eight cores, 249 first writes to new far objects took 10 ms beyond their round trip at the median, 30 at p90 and 67 at p99, when each node had 69 links. With 45 links they took 10, 31 and 61 ms. That is one run each.
With 240 nodes on a quiet 32-core machine, links fell from 212 to 91, and first writes went from 9, 20 and 52 ms to 10, 26 and 52. The simulator gives 69 for that world, without the links between followers.
`roost add` went from 1.4 s to 1.2, and each node's CPU time meanwhile from 105 ms to 54.

- **Votes have no sender's address, and cannot cross.** Followers say nothing to each other until they need an election, so the members of each shard keep their links open on purpose.
- **A bridge may have died unnoticed.** So a datagram also waits for its own link, if it names a start of the receiver. The very first does not, since two starts could then get it. If its bridge is dead, that call waits for its gateway's next try.
  With five of the 70 nodes frozen, ten of 245 first writes took 0.56 to 0.81 s too long, where the slowest four had taken 0.32 to 0.37 s. **That is the price of this design.** Asking the bridge first would add a round trip to every first call.
  TCP's keepalive would close a healthy link for one lost probe, given the links' short timeout. Neither was built.
- **The handshakes move to first use.** A sale that opens on a cluster with no far call for 15 minutes pays them in its first second. That was not measured.

Every node also read a row for each node from the ledger every 25 s, to learn whether all have the same lifespans. That is the square of the nodes, on one thread. They now read one counter.

## An idle node misses its budget

The aim was 40 MiB and 0.5% of a core among 240. In four runs a node had 41 to 44 MiB resident, of which 14 to 16 were its own and the rest the shared binary's pages. The calmest run took 1.1% of a core, at 36 packets a second, nearly all on the driver.
In the others the machine was full, and a node took 2 to 3% at 68 to 190 packets: probes and relayed packets rose up to tenfold, presumably since starved peers look like slow links. Each probe for a detour sorts a path through every site.
The profile was otherwise flat. Nothing here was changed for it.

On a quiet machine, with the sandbox built in, a node among 240 took 45 MiB and 0.9% of a core both before and after bridges. Its own memory fell from 14.6 MiB to 13.2. The other 32 MiB are pages of the binary.
The time goes to 37 packets a second of heartbeats and their answers, and to waking for each. Sending fewer would lengthen an idle shard's failover.
