# A second opinion from outside

## The problem

The simulator and `roost bench` share one history checker, which was written alongside the system. A
promise that both misread would pass everywhere. So `scripts/audit` was written by a model from the
promises and the HTTP interface, without reading that checker, and in another language.

## Decisions

- **Replay by version instead of searching.** Register and seat writes are retried under a key until
  they have an answer, so their replay has no unknown write to excuse anything. Unknown and
  `not_applied` writes go only to logs, where the last read shows what became of each.
- **Half the reads carry no `Roost-Min-Version`.** A session's version would hide a stale copy.
- **Cut-off and paused nodes are called late**, after others have written, since a read that was sent
  before the fault may rightly be old.
- **Doctor the run's own record.** A fixture would show that a check can fail on the fixture. This
  also shows that the run held the calls that the check needs.

## Would it notice a real bug?

Seven of the simulator's deliberate bugs were built into a scratch release binary, for one run each.

| Bug | Result |
|---|---|
| Forgotten keys | Four checks failed, 4,518 times |
| Forgotten attempts | 28 values stood twice in logs |
| A snapshot of any age | 22 stale snapshots |
| A reply that skips the output gate | Three answers fitted no order |
| A quorum of two; a vote by an unconfirmed member | The run failed, but only because a node stopped on its own assertion |
| An unchecked lease | **Missed** at first, and now caught in six runs of six, by about 65 stale reads each |

### The lease

Two sites were already paused and read as they thawed, which looked like the test for this bug. It
cannot be: a thawed leader finds its quorum silent and steps down before it releases any answer. That
leaves the 100 ms between a successor standing, at 900 ms, and a cut-off leader stepping down, at 1 s.
Random users did not put a write at the successor and then a read at the old owner into that window.

`outlive_leases` aims at it. The owner is read every 2 ms while it is cut off, and its neighbours' writes
are already waiting for the successor. The log is one that nobody writes at the old owner, where an
uncommitted write would hold the reads up. A second check needs no successor: no owner's answer may come
from a node that has been cut off for 800 ms. It fires about 200 times a run.

The same fault writes to other logs at the old owner, and so catches a reply that skips the output gate
in three runs of three. Killing and pausing a crowded owner missed that in its one run.

## Load

Fifty Python sessions make about 1,000 calls a second. A node uses funnels from 800 far requests a second
and a second thread from 40,000, and sheds later still, so none of that was audited.

`roost bench` could have made the load, but its client holds back by itself and its checker is the one in
question. Instead eight processes post to one chat over WebSockets, at about 100,000 a second, while the
owner is destroyed or paused, takes its shard back, and is told to move the chat. Only each post's text,
outcome and duration are kept. The usual sessions, recorded in full, share that node.

| In flight on each connection | Result |
|---|---|
| 1,000 | No request was shed |
| 2,500 | Some were, in one crowd of six |
| 5,000, each refusal sent again at once | Up to ten million refusals, all kept in the recorder's memory |

So it is 4,000, with 10 ms of rest after a refusal. The crowd's check found forgotten attempts 13,121
times where the sessions' logs showed 2, and forgotten keys 82,160 times.

`--sites 30` is there for snapshot hubs, which need more regions than the default two.

## Removed rows

Scans jump the store's gaps, which the simulator does not have, and the audit's logs and registers never
removed a stretch of rows. So one cart of up to 2,000 items is now emptied and refilled in stretches of 700,
moved and sometimes deleted, and each read of it is replayed. A scratch binary that never cut a gap at a new
row gave 16 wrong answers in 322 reads.

The store was also run against a plain map, with keys and bounds drawn from the ends of its own gaps, old and
damaged gap files, and tables rolled back or emptied under the newest file. It agreed through 500 seeds of 100
steps. The file did not name its store, though, so one copied in by hand from another node could hide rows
([since fixed](close-reading.md)).

A fresh list of the promises then gave nine more checks, 34 in all: where an object is born, that a move arrives, that an object
follows demand, that an export under faults is whole, that a removed node serves nothing, a key reused with other arguments, due timers
first, an effect's one key, and that an order fails only if its card was declined. Each fails on a doctored record. None was tried
against a planted bug, and none found a real one.

## Clocks, repair, health, restores and deploys

Release 0.1.0 held all 34 checks and still lost money in a restore, erased fields in a deploy and stopped its timers after
one wrong clock. The audit had one cluster, one binary and true clocks, so it could see none of that. It is now seven
parts, each with its own process, clusters and checks. Five of them were written from the promises before their
fixes existed, and run against 0.1.0 as a control.

| Part | On 0.1.0, in one run |
|---|---|
| `clocks` (at `fc6931e`, which only adds the fault) | The queue's timer stopped after 12 rings, a cart lost its items, 181 orders did not add up and 6 stayed `paying` |
| `repair` | The move had not ended after 60 s, nor the repair after 90 s |
| `health` | All six checks of its own failed, with 2,306 probes of 200 on nodes that could commit nothing |
| `restore` | Of 1,852 orders in the file, 20 did not add up and 23 never ended. Versions went back, and a second import revived orders |
| `deploys` | 996 answers about tickets were wrong, 698 messages did not run once, and 62 calls got a 404 or a 500 |

Quoted keys and long numbers failed there too. These held on 0.1.0, so only doctored records show that they can fail:
the order of messages, what a sender hears, that allowed changes deploy, that writers go on during a repair, and three checks of a
restore (confirmed writes, idempotency keys and effects' keys). Sales without an order showed only in a second run, 11 times. `upgrade` and the last two checks of `clocks` have had no control.

- **Wrong clocks reuse the shop's load and checks.** Each fault first pins everything that keeps time to the node whose clock it
  shifts. Only the leeway for a hold differs, at the manual's 250 ms.
- **The old cluster sells on after the export.** Otherwise the payment server would know nothing that the file does not, and no
  card could be charged twice.
- **Repair is proved by destroying the rest.** After `inspect` reports five copies, the owner and one more of the old members are
  destroyed, and all of the log is read back.
- **The tenant's app is one crate from `roost new`, with five builds by features.** Its second build calls a new class at once,
  as the manual of 0.1.0 said not to, since messages must then wait instead of failing.

**A mute node said that it was healthy.** A node that hears its peers but cannot reach them kept `/healthz` at 200 for 3.2 to 3.4 s,
where one that is cut off both ways turned in 0.7 s. The check allows 3 s. At `925c5ab` it was the one check that failed, in a whole
run of 6 minutes 18 seconds with seed 8.

Two failures were the audit's own:

- With the asyncio client of `websockets`, 492 of a crowd's answers took over 5 s, 5.2 s in those that were shown. That client takes one message
  at a time, so its own queue was timed too. The crowd now uses the library's protocol without I/O, in batches, and stamps
  each as it arrives. The slowest answer of the next whole run took 4.68 s. The first record could not tell the two waits apart, so that cause is inferred.
- In one restore 1,554 orders stayed `refunding`. The payment server shared an interpreter with 150 buyers, and had taken 15,215
  requests for refunds while the nodes logged timeouts. In a process of its own it keeps up.

The payment server now declines a refunded reference even under a key that it once approved, as Larkspur's manual says. A restore
needs that: the old cluster may have refunded an order that the restored one is still charging.

## After the work on speed

These runs are of `9778d8f`, which has reserved ids, the commit in three hops, planned paths, pacing and worker threads. Every
site now also reads a new id or is refused by it, and then races to write it first. All runs shared 32 cores with the simulator.

| Run | Seed | Result |
|---|---|---|
| All seven parts | 609432 | 145 checks held, and **`crowds_are_answered` failed** in `faults` |
| `faults`, two nodes a site, beside it | 404927 | **Stuck** in `outlast_repair`, so its record was not judged |
| The same, with 4 s more for repair | 404927 | All 36 held |
| Five crowds | 609432 | All 36 held |
| Four crowds, each through one gateway | 5150 | All 36 held |

**Late answers.** Of one crowd's 813,024 posts, 225 got their 503 after 5.1 to 5.2 s, all on one connection. None was lost or applied
twice. A gateway gives up after 4.4 s, as in 0.1.0, but counts from when it reads a request. So 0.6 s must cover the waits in sockets and
for a core. The machine was starved: some task waited for a core half of the time, and that crowd got 83,000 posts through, where the five later ones
got 374,000 to 449,000. Even in those, a node's thread waited for a core for up to 0.7 s of a second. Their slowest answers took
4.41 to 4.65 s, and those of 0.1.0 beside them 4.46 to 4.88 s. So this is probably the machine, and not new. That is inferred, since the failed run
did not record its threads' waits. The check stays as it is.

The whole audit was then run once more, with the simulator made to yield its cores and with `crowd_one_gateway` among the faults. All 146 checks held.

**Late repair.** Two sites were dead for 17 s, a third was killed, and seven shards that had not yet replaced a member rightly stopped. The audit's
wait had been fitted to one node a site. On an idle cluster the first replacement comes after 12.6 s with one, and after 16.6 s with two, and in 0.1.0 after 12.5 and
16.6 s. A leader spends 4 s on the dead member's sibling before it begins the 2 s of probation for another site. The audit now allows those 4 s. Asking
both at once would save 2 s, and is not built.

**Workers were not audited.** Metrics that were read every second or so showed provisional replies, reservations, relays and hedges in the first two runs, but no worker.
A spread crowd seldom keeps a driver 85% busy on a shared machine. All eight connections on one gateway did in each of four crowds, which is now the fault `crowd_one_gateway`.
In a fifth, whose driver got only 67% of a core, no worker started, and the audit does not check that one does.
The fault came after these runs, so their seeds now give another order of faults.

## Stand-ins, clean stops, limping and regional copies

The manual has promised more since `e6eafbd`.

| Promise | Audited by |
|---|---|
| A sibling stands in, and two more disks may then be lost | `metros`, a new part of 45 s with 18 nodes |
| A node that limps hands over its shards, and `status` says so | `metros` |
| A region holds shared objects, and P4 outlasts its holders | `metros` |
| Two clean restarts beside a dead site need no operator, and an old copy of such a disk does not pass | Two more faults of `health`, which now takes 70 s |
| A failover in 250 ms; leading from next door; placement by load | Only the old bound of 5 s |
| Fair shares, a passed slow read, the background budget, a mass lapse | Not audited |
| Keys by generation, disk space within a minute, trace ids, the watchers' memory | Not audited |

`metros` held with four seeds and `health` with three, on debug builds and a busy machine, so they found no bug. One run failed by the audit's own mistake: it took a restarted site to lead its shards at once. The whole audit was not run again, and its eight minutes are an estimate.
Each control had one run:

| Control | Result |
|---|---|
| `e6eafbd` in `metros` | Its three new checks failed and the others held. Writes took 77 and 84 ms, the limping node led four shards, and far reads had a p90 of 88 ms |
| `e6eafbd` in `health` | Stuck for 60 s, waiting for an object to answer |
| A snapshot of any age | 168 stale snapshots |
| Witnesses that vouch twice and despite their logs | Stuck after the old copies returned: one never became healthy |

## What it cannot see

- Unsynced writes that a power cut would drop, hung or full disks, and monotonic clocks that drift or stop.
- A leader that changes in the middle of a long copy, except by chance.
- A key at the end of its 15 minutes, exports of format 1, discarded work, tokens, `QUERY` and HTTP/2.
- The Rust and TypeScript clients, since it has its own.
- A reservation's end or ration, lasting loss or jitter on a link, and placement other than by birth, order or one far writer.
- Under wrong clocks, a timer that is up to 250 ms early at every ring. The leeway is given for each ring, and for the whole part.

## What it found at first

**A circle in the directory.** In one run 13 orders were sold but their cart had not heard, 15 s after
the last fault. Everything arrived after a restart, so the first guess was a channel that had lost
track of a leader. The outboxes on the kept disks showed the same parcels going between two shards. A
site's removal had made one of them the registrar before it had the slot, and it preferred its old
pointer, which led to a shard that had dropped its own and so sent everything back. Requests circled
too, until the pointer lapsed a minute later. Shards on the way to a slot now follow no pointer.

**Repeats that were spelled differently.** Calls made beside the audit showed that a key's
fingerprint hashed the body's bytes. A retry with other spacing or member order got `key_reused`
and `not_applied`, though it had applied. It now hashes the parsed value.

**`Roost-Min-Version` above the owner's version** was answered from the lower one. It is now refused.

**A placement undone by its own copy.** The Rust client sent `place` again without a key when it left a silent
gateway. Done by hand, the thawed gateway's copy took back a later pin in two tries of five, and in none of five
under a numbered key. The client now numbers placements as it does deletes.

**Exports that pushed each other out.** A shard keeps 64 exports of several pages, finished ones too, and dropped
the one with the lowest random id. Once the table had filled with high ids, that was nearly always the newest.
With 3,000 objects of 350 kB in one site, `roost export` failed three times of three, blaming moves that had not
happened. The one that was read longest ago now goes, and it passed three times of three. A batch can still begin
more than 64 between two pages of another, which then uses one of its five attempts.

**A mistake of its own.** A node finds a flipped bit in its store only when it reads that block, which
can be after it is healthy, and it then ends itself. One run failed by calling such a node for a
minute. That fault now restarts its victims, and ends by replacing their disks.

## A check that was wrong

Seed 378564 failed the drain check 242 times. Every one was a refused connection to a node that an earlier fault of the same run
had removed and stopped. The check now excuses a missing answer from a node that the audit itself had down, as the 5 s check
always did. An error from such a node, and any failure of a running one, still counts.

## A clock that is wrong both ways

Seed 2701 at `af0063d` failed `due_timers_ring_first` three times in the part `clocks`. A queue's owner was 240 ms fast when it set a timer, and 240 ms slow when that was due,
so the timer rang about 440 ms late. The promise is 250. Each reading was within the 250 ms in which a clock was believed, and we had overlooked that a timer is exposed at both
its ends. The fault is as old as that tolerance, and shows only when the clock that is stepped is that owner's. The tolerance is now 125 ms, and the check is as it was.

## Deleted in 0.5.0

It had grown to 5,000 lines, and nothing ran it. The last run on record failed a check of timing, and was never repeated. The choice was to run it in CI or delete it.

| Option | Why not |
|---|---|
| All of it in CI | It needs a release build, twelve quiet cores, eight minutes and 8 GB. Its checks of timing would fail beside other stages |
| A short part in CI, on the debug build | That keeps a tenth of it alive. `faults` alone overlaps `roost bench chaos` and the tests on real processes, which CI already runs |
| Keep it for occasional use | Its worth was that its author had read only the promises. Whoever ports it to each changed promise, as 0.5.0's restores would need, has read the code |

So a second opinion is better written anew, by a reader of the promises of the day. Commit `75bce239` has the last version.
