# Running beside one release

## The problem

0.4.0 ran beside 0.2.0 and 0.3.0. That took 81 gates on wire versions 6 and 7, 13 more in Larkspur, and the stand-ins that only a leader of 0.2.0 could start.
Ten known issues held only in mid-upgrade. In one, restarts of two nodes could stop a shard, because the message that spares a leader its audit waited for the gate.
A model's check from outside met that after 49 restarts.

0.5.0 runs only beside a finished 0.4.0. Older data still opens, through `upgrade-folder`.

## A folder that is behind

`upgrade-folder` raises each stopped node's wire version alone. But three rules of the configuration depend on the version *at the time of a change*: what a retirement lets work drop,
which class names an app takes, and the list of undone releases. The numbers of a backup's charters do too. One folder may have applied a change under version 6, and another learn it only after the skip.

| Option | Result |
|---|---|
| Delete these gates too | The folder that is behind applies the change in another way, and the nodes disagree for good |
| Keep the gates, on the raised version | The same |
| Refuse unless all folders are level | The command runs on each machine alone, and cannot know |
| Skip to version 8 | Moves the same trap to every gate of this release |
| **Remember the version that was skipped from** | Changes are applied by its rules until a recorded change raises it. That is at the same place in every node's list |

0.4.0 would overlook the new member, so a folder that has it takes the new charter format at once.

## Stand-ins

A stand-in voted with the log but not the rows. To make that safe, every member tracked a second commit index, and a stand-in handed its log to candidates.

| Option | Result |
|---|---|
| Keep it for old folders | About 450 lines in consensus, which nothing could exercise without 1,000 more that imitate 0.2.0 |
| Refuse such a folder | Released data would not open |
| Keep its committed log, as part of a copy | It could veto every candidate and supply none |
| **Open it as an emptied member** | Recoveries already count those, and refuse at three. It uses up one of the shard's two losses until it is filled |

The node does this as it replays, so no path around `upgrade-folder` matters. The command only says so first. The fixture was recorded with the real 0.2.0: ten nodes, two of them killed, and half of the sales made while their siblings stood in.

Seven planted bugs went with the mechanism. The random story of stand-ins stays, and now aims its faults at members that are being filled.

## Faults in mid-upgrade

With every node upgraded, the upgrade unfinished and the other metro down, three runs of the outside check made 116, 117 and 110 restarts of one or two nodes. No shard stayed out.
A test now restarts every pair of five nodes in that state, with two, three and five of them upgraded.

That test passed until Larkspur changed, and then found an older bug. A node with a new build holds its turns until the ledger has admitted the build. The ledger was in the dead metro.
The node still took its shards back from its neighbours, so they stopped for as long as the metro was down. The first guess was the new rule for time after a restart; the log showed the handover, and calls that succeeded as soon as the node was killed.

Such a node now says that it limps, which 0.4.0 understands too: it leads only where no other can. It cannot refuse altogether, since after a full stop every member of the ledger's shard has the new build.
The test's first form also replaced all five binaries during the outage. No node can then know that its build fits, so it now does that with two, and upgrades the rest while the ledger serves.

## The SDK

`is_upgraded_to_0_3` and `is_upgraded_to_0_4` would now always be true, and each release would add another and later break its callers. `is_upgraded_to(major, minor)` never has to go.
