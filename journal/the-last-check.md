# The last check

A model that wrote none of Roost judged what clients sent and got against the guarantees, on real processes of release builds. They shared one machine with a load of 50 to 550, so it judged no speed.
**It found no loss, wrong answer, crash or hang.** It found two smaller bugs, which are open. The last build, 6d38835b, had 23 minutes, so this shows no more than the tables do.

## What was run

The outside checker ran on fresh seeds. Most scenarios had 45 s of faults, where `all.sh` gives 90, and many had fewer sessions.

| Build | Runs | Calls | Kills (with a power cut) | Pauses | Partitions | Bad disks |
|---|---|---|---|---|---|---|
| 6d38835b | 32 | 1,067,870 | 201 (117) | 225 | 93 | 64 |
| 884b30b6 with the changes to links, before they landed | 13 | 548,919 | 111 (72) | 155 | 72 | 33 |
| b0f5fb7a | 4 | 142,405 | 30 (10) | 20 | 7 | 5 |

A fault counts once, however many nodes it hits. The table leaves out the controls and `old_disks.py`, and the faults of `restores.py`.
**Both controls worked on 6d38835b.** All 113 forgeries were caught, and syncs that lie failed the checks, with lent links and without.
The search for a linearization never gave up there. It was `linear.py`, but for one run of forgeries and one control, since Porcupine took minutes on crowded objects.

| Change | How it was tried | Outcome on 6d38835b |
|---|---|---|
| Urgent packets and rests on a node that has lent its links | **By default the checker's nodes had too few cores ever to lend.** Now a shim feigns full drivers, beside cuts, hung disks, slow elections and power cuts | Held, through 371 loans |
| Snapshot reads that are handed back | Reads that name the newest version of an object that moves twice a second, beside failovers | Held. The stalest snapshot of all runs was 1.64 s behind. Nothing counts how many were handed back |
| Quicker resumed calls | Failovers under the usual load, and beside `roost bench` at 20,000 a second | Held. The slowest answer of all runs took 4.11 s |
| Spans | Every request that may be recorded, with a `traceparent` that differs between tries. The collector was dead, or refused, hung and talked nonsense in turn | Held. It was sent 143,098 spans |
| Learners' time, and a leaving node's (59ab6cce) | A node is removed while another joins, beside two wrong clocks and power cuts | Held. Neither bug's own trigger was staged |
| A rolling upgrade from 0.4.0 | With a TypeScript app, 36 deploys and rollbacks, and a backup. Every node went forward, back and forward again, and `finish-upgrade` ran beside a lost site. A second upgrade ran in chaos | Held. No request failed in the drains at a node that stayed up. The backup had no gap, and ended with all 7,222 lines of the app's lists |

## What it found

**A node with a fast wall clock erases other nodes' marks.** At its start, `remove_lapsed` deletes each [mark](streaks.md) of its user that looks over three minutes old by its own wall clock.
The next restart of those nodes then waits for an audit, as after a reboot. Nothing is lost, and a real machine has one clock. But tests of wrong clocks can fail other tests on their machine.
`old_disks.py good` failed once on 6d38835b, beside a run with wild clocks: a metro with good disks served nothing while the other was cut off. It held in twelve runs of both builds with no such neighbour.
With a `/dev/shm` of their own, and a stranger that kept starting ten minutes ahead, both 6d38835b and b0f5fb7a failed in the same way at the first try. Ages should go by the uptime that the mark holds.

**On a test bed, a node can keep a partition that was healed.** Two nodes started during `roost fault heal`, and the next `roost fault slow` reached them. By the code, any order tells a node that it has missed none, so they never asked their peers.
Their saved faults still had the partition a minute later, and three pinned objects were rightly not handed back. Real clusters have no such faults.

## Changes to the checker after a failing run

The tester made these. A second model read only this account of them: the first steps round an open bug, and the other three mend the checker's own faults. None of them followed a run of 6d38835b.

| Failure | Change |
|---|---|
| The pinned objects above | The run heals again before its last reads, if a node's file still has a partition. That happened in five runs of 6d38835b. Nodes that had kept one made those runs harder, and no limit changed |
| A pinned object was not handed back in 45 s | The new shim still feigned an overload, and its node went on giving shards away. The feigning now ends with the other faults. The same seed then held, which does not prove that cause |
| Reads got `no_such_version` | The new load carried a late answer's version over to its next object |
| The new check of the backup failed | It left out `--at` |

## What was not tried

- Separate machines, real reboots, full disks, and lending at rates that cause it.
- An order of the time that reaches only some nodes.
- 6b71267d, which came later and takes round trips between sites from the kernel.
- On 6d38835b: `tenants.py`, `migrations.py`, `door.py`, surges, four of the six kinds of old disk, two of the three runs of `restores.py`, and several other lines of `all.sh`.

The second reading of this release's tests is in [loosened-checks](loosened-checks.md#tests-that-changed-with-the-last-tuning).
