# Reading for bugs that the checkers cannot meet

## The problem

The simulator passed 100,000 seeds at a time and the audit passed every run. Then a question about late copies of admin requests led, in ten
minutes, to [an import that lost rows](backup.md#pages-are-numbered). Neither checker sends an import. So we asked what else they never do,
and read the whole tree for that: operators' commands, backups, large values, the real files, tenants' mistakes and the clients.

The rule was a failing test before any change. It gave over thirty fixes, where 650,000 more seeds gave [four](simulator.md#two-more-in-100000).
We had expected a handful, since most of this code had been reviewed before. Those reviews asked whether it was right. This one
named kinds of mistake, and looked for each everywhere: a late copy, two runs at once, a command stopped half way, a limit times a count.

## What could lose data or mislead

| Bug | Why no checker met it |
|---|---|
| `declare-lost` believed the first node to answer. A fenced one that had come back knew of no earlier loss, so the guard let a third member go | The simulator's operator has the true map |
| Only a flush noticed a stepped clock, and turns run before it. The first request after a jump swept its object's keys, so a retry ran twice | Its steps are two minutes, and keys last fifteen |
| A checkout that was deleted while paying got neither seats nor a refund, and its charge could pay for the next order with that id | Nothing deleted checkouts |
| Two orders with one id had one reference, and so one refund, if their object's time had not moved on. A turn now sees its version | The same |
| An export recorded the site that answered as the site of a pin | Needs a drain during the export |
| A log without its first file, or a store without its `current`, opened as if whole. Another store's gap file hid live rows | Disks were emptied or rolled back whole |
| `cas` compared long numbers as floats | Values were small |
| A `Result` under another name came back as a success with its writes kept; of two migrations one ran; of two effects with one name the last won | These are a tenant's mistakes. They now fail to compile or to start |
| A keyed repeat was called `not_applied` once its tenant or birth site was gone, or on a gateway with an older build | Needs a change between a write and its repeat |
| A revocation that failed to save was never heard again, and a socket outlived its key if a new key took the id | Needs a failing disk, or a reused id |
| A page on a name that was pointed at a dev cluster passed as the cluster's own | Needs a browser |

The history checker itself passed some wrong histories: a seat held twice, two answers from one version, a lost addition to a cart, and a
loss excused by a later delete. Once it failed those, no seed showed one in Roost.

A review of the fixes themselves found that three were incomplete, and that the stricter checker now passed one history that it had failed.
The rule for whether a deleted object has been imported took three tries.

## What could stop for good

| Bug | Cause |
|---|---|
| A busy shard never got a member back | The leader kept 64 MiB of log during a copy, and cut it to 8 the moment that the copy ended |
| A copy stalled for a whole term, or began again at each second of silence | A late first chunk displaced the current copy; no copy could resume |
| An import stopped its shard | Its last page sent all waiting mail in one entry, larger than a frame |
| A backup could not be restored | Eight failed effects shared one row with their arguments |
| An export gave up on a healthy cluster | A shard kept 64 views, and one run begins thousands |
| A stopped import of a pinned object could not be run again | Its first step was an order that a half-imported object refused |
| `remove` retired nodes and then waited for ever; `join` hung | It counted lost sites among the five; every try went to one frozen node |
| Removing large rows took gigabytes | A checkpoint read 1,024 values to learn their keys |

A kill, and then a full disk, at each of the store's 964 file operations left the right rows every time. Power cuts were only reasoned
about, from a trace of the syncs.

## A second reading: restores and failed work

The cut, kept work and stored shapes were built side by side, and then read in the same way. We found nothing wrong with the cut. Each bug
lay where kept work met something older, which had assumed that work is gone within moments.

| Bug | Cause |
|---|---|
| Deploying the fix stopped a shard for good | A new owner rewrote 256 pieces of failed work in one entry, arguments and all. Twenty of 3.5 MiB outgrew a frame |
| An import stopped its shard, again | The last page wrote a record for each receiver that the object awaited, and a bad build lets those pile up. Each page now leaves a task for each |
| A backup could not be restored, again | A kept callback holds one turn's arguments and another's result. That is 16 MiB in base64, and a line could have 12 |
| A deleted object came back at a deploy; an order for its timer cancelled a newer one | Past 1,024 timers a delete takes only their names. Hastening a failed one wrote its name again, and discarding it removed the name |
| A rollback lost a timer | The object expired while the build lacked the timer's method |

We first let a timer that panics put the expiry off too. An older test forbids that, since a bug could then keep data for good.

## A third reading: the log, clocks, the copier and health

We found nothing that loses data in the log's new layout, in eras, or in copies and moves that resume. The bugs were in what people are told.

| Bug | Cause |
|---|---|
| A node that could hear but not speak stayed [healthy](health.md) while its shards were idle | It judged itself by what it received. Only its leaders know that it is not heard |
| Two drains at once both failed, and both nodes stayed drained | Nothing but a restart could end a drain |
| A watch that polled an owner with an old build went quiet | Watches learned to report `unavailable` while gateways learned to call that case `old_build` |
| Two fast clocks could decide the time after a power cut | With one member lost, [four clocks can tie](clocks.md#the-clusters-time). The simulator found this one |
| The simulator excused a write in doubt after three clock steps, however small | Its new rule counted wrong clocks, and dropped the old one's 2 s |

## A fourth reading: stand-ins, clean stops and the store

We found nothing wrong with vouching, promises of mixed length, handovers or freshness proofs, nor with the store's order of syncs, its merges,
its upgrade or the trimming of the log. Two of the bugs lay where a stand-in met a count that was made for five whole members.

| Bug | Cause |
|---|---|
| Writes were answered on two whole copies for longer than the second that a loss takes to notice | A third member counted once it was whole and answered, though its disk was older than the stand-in's log. It must now hold the backed entry and the term's first |
| `declare-lost` refused two lost sites, as if the shard could never recover | It counted members, and a stand-in's site has two. It now counts each five voters |
| Another store's manifest hid live rows | It knew tables only by their numbers. The gap file had had this bug, and its test went with it. A manifest now holds each table's stamp |

The first fix overlaps the rule that a joint change ends only once the new five have backed it, so `EarlyEndOfJoint` now breaks both.

The test that runs do not pile up had come to ask for the urgent merges itself. It now drives the store's thread, which is what must ask.

`a_stand_in_never_leads` had once reported replicas that differ. At `33f8e99` it does so in 40 seeds of 40 with its bug planted, and in none of 200 without:
the leader with no rows copied its gaps to others before the expected check could complain.

**The second after a lost disk.** A write that is answered then is synced in three sites, but only two of them have the rows beneath it. If both are lost too, a
third whole member would have kept the write on a disk, and a stand-in keeps only its entry. That is three of five disks, from which no shard recovers by itself
either way, and the older writes are exposed just as much. To close it, every commit would have to wait for the distant member. So the promise holds if a disk
that has just been lost counts as one of the two, and not otherwise.

## A fifth reading: keys, background work and regions

We read keys by generation, mass lapses, fair queues and passed reads, regional copies and the regional directory, trace ids and the version floor.
We found no way to break a promise. The one bug was known: a shard whose leader changed every 15 minutes never dropped a key, since a leader trusted
only the time that it had seen pass while it led.

| Weighed, on paper but for the last | Verdict |
|---|---|
| Trust a node's clock once it has been steady for 15 minutes, leading or not | It says nothing of the clock that stamped the keys |
| Let each leader credit a generation with the time that it has seen | A write for each object at each visit, and short terms add up too slowly |
| Every member notes its applied entry each 30 s, by its monotonic clock. A generation names what was committed at its last key | Built. It needs no time of day, and the watch for clock steps went |

A restart loses a node's notes, and an owner that keeps restarting always gets its shard back. So each new leader also stores the newest entry that it knows to be
15 minutes old. Keys still stay if every node that leads has run for less than that.

**Tests that their changes had loosened.**

| Test | Found | Now |
|---|---|---|
| `copies_stay_warm_…` | A read that the holder answered counted as warm | It does not |
| `a_copy_appears_…` | It excused the holder, which might have been the reader | It asserts that they differ |
| `a_holder_that_is_lost_…` | It no longer counted the owner's feeds | Exactly one in each region |
| `an_object_that_moves_leaves_no_feed_behind` | Six feeds where a hub had allowed three. The hub went by design | Also exactly four, once only four regions read |
| Placement after a shift | Moves within a metro had no bound. They are real: up to three moves in all at 5 requests a second, and two at 50, where there had been one | Those bounds, and one at 2,000 |
| Placement of a new object | Any could move twice. In 120 traces 13 do | One in five at most |

The tests of shedding, the allowance, the throttle, the intake, the measured detour and the released callback are as exact as before. The allowance's two tests
of late answers went with that mechanism. Release 0.1.0 always put the order in its callbacks, so the case that the last test dropped cannot occur.

## A sixth reading: the helper, the scans' filters and log ages

We read the helper thread, the filters that let a scan skip tables, answers handed over by the round, the larger checkpoints, the surcharge
on busy nodes, keys that expire by log ages, and the reset of a removed member's confirmation. We found no way to break a promise.

- A turn on the helper reaches the core as one on a slow method's thread does, and the simulator's slow turns cover that.
- A generation's entry could be too old only if a leader served before it knew what was committed. It first commits an entry of its own term.
- A removed member now also forgets its vouchers and the entry that named it. That can only make it count later.

We switched rules off, one at a time, to see whether their tests still fail.

| Test | Found | Now |
|---|---|---|
| The stories of stand-ins | **All 16 passed, and the log's 74 tests too, with a joint change ending before it was backed.** `EarlyEndOfJoint` breaks a second rule as well, which has a story of its own | A story fails with the first rule alone off. It checks the rule itself: we found no loss while the second holds |
| The four stories that replaced pinned seeds | Each fails with its rule off | |
| The store's trials against a model | Read only: their keys are too short to name a space, so they meet no filter | A trial with objects' keys, clears and merges. It fails if the filter leaves tombstones out |
| `a_calm_node_says_nothing_…` | Read only: its wait had fallen from 0.3 ms to 0.12 ms, against a threshold of 0.4 ms | 0.3 ms, on a node that is 40% busy |
| The alerts' metrics | Read only: an alert may also name a series that the node serves. A name that it does not serve still fails | |
| The simulator's `held_batch` | Read only: it leaves a batch open as often as at `e6eafbd`. A slow next step has replaced the late departure, which went with its mechanism | |

Three suspicions of the fifth reading break no promise, and the manual now states each.

| Suspicion | Verdict, from reading |
|---|---|
| A server's read can pass its own write that is still waiting | Calls in flight together are concurrent, and no page promised their order. But 0.1.0 kept one queue for each object, so the changelog warns of it |
| While a registrar is lost, a call to a confined object can go by a holder outside its sites | Confinement is of copies. In 0.1.0 too a call could go by a registrar anywhere |
| A timer that keeps setting itself keeps its trace id | It only labels log lines |

## Seen and left

These are from reading.

- Work on an object whose schema is newer than its owner's build is not tried, so `roost failed` does not list it. To fail it instead
  would let calls overtake its timers after the fix. `roost_build_lacks` has an alert.
- An older manifest beside newer tables opens as the older checkpoint, and deletes those tables before the log is read. If the log then shows the damage, what is set aside lacks them.
  No crash leaves such a folder.
- After a start, the log's segments are trimmed only once a checkpoint is written. A node whose disk has no room for one cannot make room by itself.
- While a view is held and its retired tables outweigh the free space, nothing is merged, so runs can pass 32 and scans slow down.
- The backed entry follows acks of earlier terms' entries, which a stand-in's stale log could still replace at a candidate. We found no way to a loss now that a stand-in waits for
  three whole members to hold the term's first entry.
