# Checks that were loosened after a failing run

A model reviewer listed these in d031bd6. Each was put back, or judged by a model tester who had not written it.

| Check | What became of it |
|---|---|
| Two wrong clocks (b96c1d1, a485d33, 6f7b53e) | Put back, and [the rule for the time](kept-time.md) was changed |
| Tombstones in the check of what is backed (faf3fc4) | Kept. The old check was wrong, and nothing relies on a tombstone's `backed` |
| The rejoin drill's limit, from 45 s to 120 | Put back. A starved leader [still copies slowly](bugs/k25-slow-return-under-load.md), so the drill can fail on a busy machine |
| The audit's wait for repair (fbac28c) | Kept. It is 4 s looser where sites have several nodes, since a leader tries a dead member's siblings first, and stricter for confinements |
| The audit's wait for a site to lead (0dba76c) | Kept. The old one could kill the wrong nodes |
| A flood's limit for a move (1d88003) | Kept, and looser than it need be: the old one gave two moves the time of one, but now any detour starts the limit again once, and not only an earlier order |
| The allowance for dead bytes (ed9ad05, 077bf33) | [Put back](bugs/k42-space-that-stays.md). The exception for large rewrites stays |
| The bounds of the three-hop model (d3f09b4) | [Put back](three-hops.md), and it passes |

## Checks of the time

A model reviewer listed three more in 75bce239. They were put right with [the rule for time that no clock measured](an-operators-word.md).

| Check | How it had been loosened | Now |
|---|---|---|
| A leader's time after a start (5c1fda8a) | A late start was excused if every keeper was cut off. | The excuse is gone, with every other for wrong wall clocks at a start. Only a founding, a false word, steering and paused monotonic clocks are left. |
| Service within 10 s of a recovery without some nodes (98cea0e9) | It mended the clocks, might accept the time, and gave 10 s more. | One limit of 10 s covers the operator's steps too. |
| Health within 15 s of healing (83e4e8ba) | Any doubt after enough far jumps let it mend every clock, and accept the time. | It gives an order only from a right clock, and mends clocks only if no waiting node has three right ones. |

The last two take a step only if a node waits and none has the time. They then assert, by the simulator's own record of boots, that every member's machine has rebooted or lost its data folder.
In two other cases those two checks are still looser than before 83e4e8ba. In one, exactly one node has the time, and three wall clocks of a shard are over 10 s ahead of it. Serving there would be wrong after a pause.
In the other, only nodes outside the waiting ones' shards have the time, and three wall clocks are over 10 s behind it. Serving there would be wrong after a false word elsewhere.

One more check changed with that rule. `what_is_not_yet_shipped_outlasts_checkpoints_and_a_power_cut` counted a backup's windows as soon as any later time could be restored. Under other dice that was a new base, whose log had yet to be shipped.
It now ships for up to a second until there is one window, which a real gap never gives.

## A second reading

A model tester who had written none of them read those changes, and the ones that came with [running beside one release](beside-one-release.md).

| Check | Verdict |
|---|---|
| A leader's time after a start (5c1fda8a) | Stricter than before that commit. The founding excuse is now each shard's, but ends once any member has led. |
| Service within 10 s of a recovery (98cea0e9) | The limit is as before, and any step is asserted to be needed. |
| Health within 15 s (83e4e8ba) | As before, but for the two cases above. Each needs three clocks that contradict the time, and the check asserts that from the simulator's own offsets. |
| The order that follows a random power cut | **Tightened.** It asserted nothing, so it would have hidden a node that failed to keep its time over a restart. It now asserts that every running member has rebooted. |
| Stories that restart every machine and stand by with the time | As strict. They fail if a machine has not rebooted, or a node has the time before the order. |
| Stories of the old rule, and the clock's model | As strict in their outcomes, and they assert each wait. Those that were dropped promised service with no operator, which the rule withdraws. |
| `a_metro_that_reboots_with_right_clocks_does_not_take_the_time_of_one_that_is_ahead` | **It had been turned round to expect the loss.** It is back, with its twin for slow clocks, and [the rule was changed](an-operators-word.md#what-we-tried-to-refute-and-what-fell). The same tester wrote that change. |
| `a_process_that_missed_a_jump_back_frees_no_seat_...` | **Tightened.** It gave an order whether or not one was needed, and now asserts the wait first. |
| `what_is_not_yet_shipped_outlasts_checkpoints_and_a_power_cut` | As strict. It still wants no gap, one window, and the value that was unshipped. |
| `a_refused_or_malformed_first_call_creates_nothing` | Narrower, as storing a time that was read demands. A new story bounds how long those rows stay. |
| The floor of versions after a restore, and the dev metro that returns alone | Their cases are now tested on real processes, in `power_cuts.rs`. |
| `a_clean_stop_never_crosses_a_change_of_voters_that_needs_it` | **Tightened.** Nothing showed that its 31 moments met the change. It now asserts that they fall before it, in it and after it. |
| `any_two_nodes_may_restart_in_mid_upgrade_while_the_other_metro_is_down` | **Tightened.** The bug that it found was fixed, but its workload was also cut: of 30 restarts of pairs beside builds that await admission, one was left. Twenty are back, with two such nodes and with three. The ten with all five cannot pass, since no node may then run a method. |
| Stand-ins' stories, model, invariant and planted bugs | Their mechanism is gone. The random story keeps its faults and its share of seeds. |
| Tests of wire versions 5 and 6, and of running beside 0.2.0 and 0.3.0 | No cluster can be in that state. Some also made data that can still exist. An app's record with no keys is now made by the real binary. A trial that 0.3.0 admitted, and a restored checkout of a hall of 0.3.0, have lost their tests. |

## Tests that changed with deadlines, and the last changes

Another model, which had written none of them, read the tests that changed when [deadlines began to wait for work](closing.md), and the tester's own changes above.

| Check | Verdict |
|---|---|
| The four flood stories | Their text and their limits are those of 75bce239. |
| Mail for a lost metro, and `a_backlog_sheds_requests_...` | As strict. A mailing rests sooner. The others ring its timer by calls, reach the same limits, and assert the same. |
| Expiry beside failed work | They expect 503 and a prompt erasure, as the rule demands. The SDK's tests now see only that the object exists, but a story still reads its data once the timer has run. |
| Refused sends and callbacks | Tests of dropping became tests of keeping, as the rule demands. One known bug became the assumption that the guarantees state. |
| `failed_timers.rs` | **Tightened.** All three stories had been made to keep their object in use, which only the move needs. The import and the put-back again begin with an object that is past its expiry. |
| The unit test of `is_crowded_by` | Gone with that function. Nothing takes its place for a receiver that has just been found. |
| A metro that reboots beside one that is ahead | Both stories are as at 75bce239. |
| The excuse for that wait in random stories | Wider than the rule. It asks that some keeper be far ahead, where nodes go by the earliest, and it passes clocks that are behind the logs, which nodes ignore. Only fixed stories would catch a needless wait there. |
| The clean stops, the order after a power cut, and the restarts in mid-upgrade | Tighter, as said above. The ten restarts beside five builds that await admission are still left out. |
| Two stubs in the console's tests | As strict. They now have the form of a node's answer, and no assertion changed. |

## Tests that changed with the new threads

A model that had written none of these changes read each.

| Check | Verdict |
|---|---|
| `assert_closing`, and the story of a refusing timer | As strict. They expect the new `Closing` in place of `Unavailable`. |
| An ask from before `finish-upgrade` | It expected the erasure of an object that was still owed an answer. It now ends before the upgrade, and a stricter twin follows it. |
| A remembered read that outlives a write | Runs hid its planted bug, since three holds shared a turn. It now runs both as before and with the calls apart. |
| Provisional replies; backlogs of followed entries; the mock of the guard on `fetch` | As strict. They follow a changed interface. |
| A first request for a far object | **Its limit from end to end is 0.9 ms looser,** which is the way through the holder by the map. It had held only if the disks' dice fell well. A new check requires the turn within 0.5 ms of that way, where a wait for a neighbour takes 1.4 or more. |
| The audit of random errands | As strict. It read through nodes that were lost for good, and now picks one that is up. |
| A leader finds a damaged file | Its checks are the same, but its set-up now deletes earlier bases, which new dice had written. A leader reads back only its last base, so damage to an earlier one is the patrol's to find. A second model judged it as strict, and noted that it no longer covers two damaged bases. It also read the change to three mocks of the shop's page, which now echo. |
| A flood beside calls of a high priority | New, and it needed a machine too slow for its flood: a fast one served 20 million calls and refused none. Each call now takes 50 µs, and the checks are the same. A second model judged it as strict, and noted that it no longer covers a flood of very cheap calls. |

## Tests that changed with placement and copies

A model that had written none of these changes read each, from adbfe750 to 815f66a3.

| Check | Verdict |
|---|---|
| A scan of unborn ids, and its unit test | **They allow 5,000 reservations at once, where they allowed 1,000,** since the product's limit was raised on purpose. The slack of 500 and the rate are as before. |
| The rest before a full-size load (25f58e7a) | **An easier start for runs with no checkpoints:** 6 s in place of 2. It hides that starved nodes spare the network for 5 s. Compare only runs with the same rest. |
| A metro that waits for its audit (bcad5aa5) | As strict. It now reboots three machines, as the rule demands. Its old case has a test that wants service, and another that wants the wait beside an old disk. |
| A lone member that wins a recovery (ea2c811b) | Stricter. It keeps the others apart, and all four seeds must meet the case, where one had to. It no longer runs the case in which they win. |
| A read of an entry that never commits (210e84af) | As strict. It drops the followers' unsynced writes, which it had left to the dice, and must still catch its planted bug. |
| That planted bug, `UncommittedRead` | It is now planted in the leader too, and the old story's read joins the open entry. A new story keeps the case with a roll call. That one still leaves the writes to the dice, which can fail it but not pass it. |
| The feed's story of late files (05e30cd3) | As strict in what it asserts. Its set-up ships until every shard has, for up to 30 s, where it shipped for 2 s. It never judged that time. |
| The feed's random story | New, and corrected twice before it landed. It compares stored keys and enlists a node only once its shards have bases, as nodes do. It still compares the feed's rows with the cut's. |
| `has_news`, in the stories of late keepers | As strict. It reads compressed batches too. A malformed batch now counts as no news, where it panicked. |
| A starved node's only busy shard | Stricter. A known bug became a test that wants no refusal. |
| Packed batches | As strict, and the round trip is tested in both forms. |
| The simulator's rests, pauses, watches and marks | They follow the node. A restart with no reboot now needs no audit there either, so the random rewinds have a twin with no reboot. |
| A command for another tenant under `roost dev` | It expects a different error, as the rule demands, and now also that the tenant sees none of the first one's objects. |
| The console's token, the queued sale, hot spots, slow links, the status of a long migration, and calls that gained `claims` | As strict. Their set-up follows a changed interface. |

## Tests that changed with the last tuning

A model that had written none of these changes read each, from b0f5fb7a to 6d38835b. It ran none of them. **Six are looser than before.**

| Check | Verdict |
|---|---|
| The simulator's operator, for logs that are ahead (15f8515d) | **Not as strict. It is a new excuse for a seed that failed, and the guarantees gained a wait to match.** See below. |
| The simulator's operator, beside a joining node (a0b02448) | **Looser in one case, and rightly.** If only a joining node's shard has three right wall clocks, the operator now mends the clocks, where the seed used to fail. Most clocks of the other shards are then wrong, which is outside the assumptions, and a node that counted that shard would carry time between founders. The limit is the same, and a new story asserts the refusal. But the old check matched the manual, which still says "one of its shards" with no exception. |
| The benchmark's changes of owner (c89b3c5a) | **A truer count, and a less sensitive one.** It drops each answer that comes after one of a later version, so a real owner whose answers all came late is not counted. Latencies, and the checks of answers, do not use it. Counts of moves, the blame for misses, times beyond the path and the choice of a lost site's orphans do, so those do not compare with earlier runs. The gateway could instead have named the owner that gave the first answer. |
| The instrument's charge for a write (4364d95f) | **Easier by about 4% of a driver, and fair.** It waives only its own look at `/proc`, and still charges the write. K was fitted before drivers wrote marks. No test covers the waiver. Figures from before and after it do not compare, and the difference is no gain. |
| The rests of a busy node (c598a04b) | **Its longest rest is twice as long:** 1,280 µs for 640, and 880 for 440, since the product's was raised on purpose. The test of a rest that ends with a sync went from 30 packets to 10 to keep its figures, so nothing tests that for the longer rests. |
| A full backlog of effects (23027512) | **Slightly looser.** Any number of 429s before the backlog is full now pass, where the first used to fail the next assertion. That is needed for a starved node, which may shed. It also passes a node that refuses large starts too soon, if it admits them later. Telling the two refusals apart would have kept that. The assertions after the wait are the same. |
| The generator's requests, drawn ahead (586f4d0a) | As strict. The schedule and the read-back are the same. A generator for some sites may get more threads and connections than in earlier runs. |
| "Property" for "member" (4a87474f) | As strict. Only the expected words changed. |
| The load of `busy_shards.rs`, the refused settings, clocks in a failed story's report, and the stage `monitoring` | As strict. They only add. That stage is skipped with no Prometheus, but CI must install it. |

### Logs that are ahead

**What now passes.** Nodes that wait for the time for ever, while every clock that kept running is over 10 s behind their logs. The operator may now mend every wall clock, and then orders a jump back. Seeds 40 and 5003120 failed for that.
The check of service within 10 s of a recovery calls the same operator, so it is looser too.

**The excuse is wider than its case.** `explains` takes any time within 10 s of the span of all errors that were ever excused in the run, at any node, steering and pauses included. It does not ask whether the false word reached this node, as the check of leaders' times does.
So a bug that carries a jump into other nodes' logs, as [the learner's](bugs/learner-carries-a-jump.md) did, now passes if they reboot before they lead. No test shows that the operator withholds this order. It should ask for `exposed`.

**Could the system have been fixed?** [The mirror image](bugs/logs-ahead-refuse-true-time.md) is sound, and shows that nodes must not go *back* to the running clocks. It does not show that they must wait.
In both images they could go *on* from their logs, as they would have with no reboot, and let the running clocks measure only the outage. For that a node would log how far its time is from each keeper's. Nobody has tried this, even on paper, so "no safe fix" is not proved.
The wait loses nothing, needs an order that reached only some nodes or a pause, and has a way out. It should count as an open bug.

### What was put back

- **The excuse for logs that are ahead is gone,** and so is that wait from the guarantees. Its story is now a known bug's.
- **The test of a full backlog** fails on any 429 before the backlog is full, unless that call waited 100 ms, as one must before it is shed.
- The manual has the exception for a joining node.

The same reader checked a066fbd1. The operator is again as at a0b02448. The test of a full backlog is as strict as before, but for a refusal that took over 100 ms, which on a starved machine may be any.

## Where each stands in 0.6.0

A model that had written none of them went through the checks that were still looser than they once were. This replaces what is said of them above. **No second model has yet read these changes.**

### Put back, or replaced

| Check | Now |
|---|---|
| The moments of an early replacement (1a993b27, ade9b85d) | **Put back.** The 28 first moments and the 17 that followed them run again, beside today's 20, and pass. The 20 must still meet every stage, and the others must begin before the change and end after it. |
| A node that was replaced in all its shards (7eadea61) | **Put back,** and it passes. It waits for a healthy cluster and must be a member again. It keeps the newer check of its own health. |
| A first request for a far object (d9c00052) | **Replaced, with its old limit.** As it was, it fails: 80.15 ms against 78.98. The way through the holder takes 0.9 ms of the 1 ms allowed, and the disks' dice move each write by up to 0.5. Steady disks alone were not enough, since the packets' dice still give a deviation of 0.085 ms. A new story holds the mean of 300 ids that go that way to 1 ms, and measures 0.91. The check of the single request stays. |
| A flood's limit for a move (1d88003) | **Tightened.** It starts again only if the log arrives where an earlier order sent it. The limit from before 1d88003 was wrong, since it timed two moves as one. |
| The excuse for a rebooted metro's wait | **Tightened to the rule.** It goes by the earliest keeper that is not far behind the node's logs, and passes no wall clocks that are far behind those. It reads the logs' time from the waiting node. |
| One excuse for a wrong time, for every node | Already narrowed by b739cb01. `a_jump_that_one_metro_accepted_excuses_none_in_another` shows it. |
| Needless leaves on real nodes | **Tightened.** Two tests allowed any number. Each leave now needs that visitor's attendance to have stalled or ended, as the client promises. A pause of a second in the test itself counts as a stall. A visitor who has stalled once is judged no further. |
| The rest before a full-size load (25f58e7a) | **Put back to 2 s, and not run.** So the load again begins while nodes that the set-up starved spare the network. Runs with no checkpoints do not compare with those that rested 6 s. |

### Known bugs

Each fails as it was, every time. The looser test stays beside the strict one, which is expected to fail. None is a loss or a wrong answer.

| Check | What it gives | Why the system is unchanged |
|---|---|---|
| Over 500 of each rank's 10,000 calls served, beside a flood of high ones (18bc5c9f) | The lowest two get 346 and 378 | It never passed: the commit that wrote it gives 382 and 434. Serving one late call in 16, in place of 32, passes it. But a crowd then gets 1,821 calls of a higher rank refused, which another test forbids. The looser test now has its own figure, and no longer follows the door's constant. |
| A handover for five gateways, two of them behind slow links (cde88e7d) | The lead stays | It needs a margin under today's 5%, and [3% changed leaders needlessly](rough-at-full-size.md). Margins between were not tried. |
| A scan of 3,000 unborn ids reserves at most 1,500 (49194706) | All 3,000 | A node cannot tell a scan from a sale's opening, for which its burst was raised. One constant in `Allowance::spend` takes it back. What that costs was never timed apart from the longer rest. |

### Still looser

| Check | Why |
|---|---|
| Health after faults, in two cases (83e4e8ba) | The old checks demanded service where it could free seats early. Nodes are right to wait, so there is no strict form to expect. |
| The audit's wait for repair (fbac28c) | Its script has been deleted. |
| Ten restarts beside five builds that await admission | They need a node with a changed build to serve without the ledger. That was not attempted. They run only on real processes, so no test expects their failure. |
| Two checks of presence that judged nothing | They were an outside checker's, which is not in the repository. |
