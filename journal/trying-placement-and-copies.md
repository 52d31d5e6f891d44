# Trying placement and copies

A model that wrote none of it tried the changes from adbfe750 to dc15e7ef on real processes. It used debug builds of 5 to 15 nodes on one overloaded machine, and judged no speed.
**It found no loss, wrong answer, crash or hang.** That took 50 minutes, so it shows no more than the table does.

## What was run

The outside checker recorded 1,066,320 calls in 31 runs, beside 209 kills (61 with a power cut), 181 pauses, 105 partitions and 79 bad disks.
408,477 of the calls, in 9 runs, were on dc15e7ef. The rest were on 258cc2fb, which lacks the restart with no audit, the quicker moves and the cheaper runs.
On 258cc2fb the checker caught all its forgeries, and syncs that lie still failed it. The 49 forgeries of the main load were caught on dc15e7ef too. Its search for a linearization was a new one in Python, in place of Porcupine, and never gave up.

| Promise | How it was tried | Outcome |
|---|---|---|
| Owner reads are linearizable, and no reply is early | Reads among writes in an open loop, at leaders that were cut off or paused, with sites 3 to 6 ms apart so that writes were tight. Then 30 hangs of the disks of all sites but two | Held. No count shows how many reads joined an entry |
| Snapshots are fresh, and watches catch up | Objects whose changes turned cheap, costly and none, read at three nodes while watches came and went | Held. The stalest snapshot was 1.55 s behind |
| An early replacement loses nothing | Members and their siblings came and went for 0.2 to 3 s in metros of three and four sites, on good, old and empty disks | Held. One run logged 214 replacements |
| Failover beside a slow machine | 18 spells of stalls, most followed by a lost site or a drain | Held, with outages of 2.1 s at most. While the machine was overloaded, a stalling node seldom sent its clients on |
| A restart with no reboot needs no audit | Objects moved to a second metro, which was then cut off. The first restarted four times | It served with no operator. 258cc2fb waited |
| Old disks never serve an object that has left | The same on five old disks, on three beside two that lagged, on old folders and on old logs, once each | Nothing was answered. With old stores beside current logs it served, and rightly |
| A move in a rush | Rushes of 600 writes from another metro, on logs of up to 1 MB, beside faults | Held. 20 of 54 moved on dc15e7ef |
| A run is as its calls one by one | Bursts on hot TypeScript objects, with moves, deploys and power cuts | Held |
| A rolling upgrade | Four from 0.4.0. Three had a deployed app and a running backup, and put every node back to 0.4.0 before they finished | Held, but for the check of `/readyz` below. No request failed in the drains of the two runs that judge that |
| A long migration runs once | Halls of up to 6,000 rows beside writes, moves, kills and a backup. One run mixed the two releases | Each row was right. Two runs also checked the backup's rows |
| The change feed | Each line against its write, and the last rows against the objects | Held on dc15e7ef, through kills of every node |

## What failed

| Failure | Cause |
|---|---|
| On 258cc2fb, the backup had a gap after every node was killed | [Another tester](trying-the-new-features.md) had found it, and dd9fc9ea fixed it. This checker had missed it, and got `restarts` to show it |
| A node passed `/readyz` 2.8 s after it was cut off, and failed it by 3.2 s | It ran 0.4.0, had just been paused, and had links of 1.9 s. Its `/healthz` failed within 0.8 s. The manual gives `/readyz` no limit, and the checker holds it to the 2 s of `/healthz`. The check was left as it is |
| Before `finish-upgrade`, calls to a hall that awaits a long migration get 500 where 0.4.0 leads | That release stops the migration at its limit. A key keeps that answer after the upgrade, so deploy such a migration once every node is new |
| Two runs of the forgeries, one check of hot objects and two runs of migrations broke off | Faults of the checker: too few calls to forge, values decoded wrongly, a missing option, and a key that was repeated after its 500 |

## The shorter manual

2a6c08ff and 34251b2e drop and weaken no promise or assumption of the guarantees. They change words, and add two limits on progress that had been known issues.
Of the other limits that left the known issues, ten were looked for. Each is on its own page.

## What was not tried

- Release builds, separate machines, and any speed.
- Roost's own clients as they follow `Roost-Elsewhere`, and a machine that is starved and not paused.
- A hot object's move to another site of its metro. A race of four followers was not seen to happen, though one run had `roost bench` beside it.
- Old disks in a change of voters, marks that have lapsed or cannot be written, and real reboots.
- Wrong clocks, full disks, imports after an upgrade, sign-in, schedules, and the feed into PostgreSQL.
- A lost metro and hung disks on dc15e7ef, and the scripts of earlier losses.
