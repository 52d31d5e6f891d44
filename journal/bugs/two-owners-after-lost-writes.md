# After a recovery that lost writes, an id had two owners

**Fixed.** The last two cases fell to [waiting, with an order that ends the wait](#waiting-after-all). The sections before that one tell of earlier steps. `docs/internals/replication.md` has the rule.

**Who found it.** A model tester, on real processes with two metros.

**How it showed.** One metro came back with three old disks, which is beyond the promise, and was recovered without the nodes that had newer entries. Six seconds later a node of the other metro stopped, since an object "arrived at a shard that has it".
An export from the continuous backup had eight objects twice. In a second run three nodes of the healthy metro stopped so.

**Cause.** The rewound shards forgot births and moves that the other metro had committed. The channel between shards rests on no committed entry ever being lost.

## Options

| Option | Verdict |
|---|---|
| Compare the channel's numbers whenever two shards talk | Not enough. A shard that forgot a departure need never talk to the new owner. And its next record takes the lost one's number, after which the numbers agree. |
| Make the shard whole from what the others remember | No. An object that arrived in a lost entry exists nowhere else, since its sender dropped it on the acknowledgement. |
| Put log positions in every message, and treat them as landmarks | No. A recovery from five old disks reuses terms and indexes, and every message would pay. |
| After a recovery, serve only once every other shard has answered | No. One metro's outage would keep every other from recovering. |
| **Have the command compare the numbers before it acts** | Built. It reaches nearly every node anyway. It is the only moment at which nothing is lost yet: the absent nodes return and the shard is whole. |
| **After a recovery, ask all, wait 1 s at most, and keep the channel to each shut until it answers** | Built, for `--force` and for recoveries that need no command. |

The audit costs a recovery one round trip to the furthest shard, or 1 s if any shard is down, and one small message each way for each pair of shards. A failover makes none.
These are one simulated run each, before `finish-upgrade`, when there is no audit, and after it:

| Power cut | All shards serve after | Sent in the first 6 s |
|---|---|---|
| 5 sites of 30 | 0.95 s, 0.95 s | 1.1 MB, 1.6 MB |
| All 30 | 1.0 s, 1.0 s | 1.6 MB, 6.2 MB |
| 5 sites of 240 | 0.95 s, 1.15 s | 10 MB, 15 MB |
| All 240 | 2.25 s, 2.45 s | 25 MB, 332 MB |

The last is 1.4 MB for each node, which grows with the number of shards. Those runs charged nothing for processor time, and it was not timed on real processes.

## Wrong guesses

- I first meant to tie the audit to an election by recovery. But that leader can die or hand over before it has written anything. So a member notes the incarnations under which it last saw the shard serve, and any leader audits if fewer than three are left.
- I first hid a waiting leader's lease. Two planted bugs were then caught by a later check than their stories name, so the simulator sees that lease again.

## What is left

- **A shard with three old disks that reaches none of the shards which remember serves what its disks hold,** from 1 s after its recovery until one answers. It is bit for bit a metro that lost power when those disks were copied and is cut off, which has to serve.
  `roost recover` cannot lead here, since it refuses while three other nodes are silent. If it sends such an object to a shard that has the twin, that shard keeps its own, stores the other and raises the alert.
- **Lost writes that no other shard has heard of** leave no trace but on an absent node, which says so when it returns.

## A message that outlasts the recovery

The audit counts only what has arrived. A lost departure that came just after it gave an id two owners, once its sender had used the number again. Writing that story showed two more of the kind.
A lost acknowledgement made the other shard drop an object's only copy. And a record that had come before its predecessor waited in the receiver's memory, which takes no slow packet at all. That one was found by reading, and has no story.

| Option | Verdict |
|---|---|
| The sender's term in every message | My first plan, and wrong. Five old disks use terms again, so a lost term can equal or exceed the new one. |
| The sender draws a name for its new life | A late question from the lost life would put the old name back, and shut the new one out for good. |
| The receiver counts the audits that it has answered | Right, unless the receiver goes back too. |
| **The receiver draws a password with each answer, and tells it to whoever bears a wrong one** | Built. A late question only draws another. A leader uses only a password that it has committed, which one that was left out cannot do. |

Questions bear a random id in place of the term, for the same reason. Passwords begin with the first audit under wire version 7, so a cluster lacks this fix and the next until `finish-upgrade`.

Records, chunks and their acknowledgements are wrapped with the password. Hints of where an object is are not, since a wrong one costs only a hop. Each wrapped message costs about 14 bytes, two row reads and one more copy at each end, which was not timed.
Each pair of shards that has had an audit keeps two rows at each end. The wrapper holds bytes and not a payload, so that no type on the wire contains itself.

## Two more that random stories found

To test the passwords I ran `run_rewind` on 400 seeds, and on 950 with three packets in ten held back. The late packets found nothing, with the passwords or without, so that variant was not kept. But seven seeds failed for other reasons.

**An object arrived without its rows (fixed).** Chunks go beside the channel, so no audit counts them. A target whose old disks had the invitation and not the chunks passed its audit, and then served an empty object at its true version.
A source now says how many chunks it relies on, before it departs or resumes. A target that has fewer stops and acknowledges nothing, so the current disks can still make it whole.
To abort every move at an audit would miss one that has just departed, and would end long moves at every power cut.

**An object moved within the metro and then left it (open).** Its second shard is found out. Its first is not, since only the second and the registrar knew of that move. It takes a registrar in the same metro, so not a plain id in a cluster with wide shards. By reasoning:

| Option | Why it was not built |
|---|---|
| A shard that has gone back stops all whose audits it answered | After a power cut everywhere, one metro's old disks would stop the cluster for good. |
| It stops those with the same five members | They surely have three bad disks too, but in a metro of six sites it misses some. If three shared members were enough, a shard that is whole could be stopped for good. |
| Each departure within a metro also sends a record to a far shard | It narrows the gap to the time that this takes, while that shard is in reach. It adds far traffic to births, and stops shards whose objects never left. |
| An object carries the numbers of its past moves, and each holder answers audits with them | It is exact, and is the one to build. But it adds a row to every birth and move, and rows for each pair of shards that any resident has passed between. |

## Waiting for every answer

A model tester sold a seat twice on real processes: a hall left London, and London came back cut off, from five older copies of `data/`. That is open.

**The attempt.** We took away the limit of 1 s, so that a shard serves only once every other has answered, and ran all 879 stories. The known bug's story then had no second owner. But six stories that lose no entry failed, among them:

- `a_new_leader_sends_healthy_mail_ahead_of_that_for_a_lost_region`: New York restarts while London is down, and must serve.
- `a_process_that_missed_a_jump_back_frees_no_seat_after_the_other_machines_reboot`: the same, with two metros.
- `it_recovers_if_that_member_restarts`: a shard must serve after `roost recover`, beside others that cannot.
- `a_write_that_a_stand_in_helped_to_commit_survives_two_more_losses`.

We read those stories, and did not trace their failures. One shard with no leader, anywhere, would stop every recovery. And `roost recover` could not end the wait, since it refuses while three other nodes are silent. So it was not kept.

**Left to try,** the likeliest first:

| Idea | What it takes | What it leaves |
|---|---|---|
| Wait with no limit only if a member knows that its data is old | A count beside `charter.json` that rises with each start and now and then, and its copy in the log. A member whose log is behind it says so with its vote, until it has been confirmed without a recovery. | Whole folders or machines that are restored, and the last moments before the count rose. It would pass the tester's script, and change no power cut. |
| Always wait, and give the operator an order that ends the wait | That order, and a step for it in each story above. | Nothing, but each power cut beside a dead metro needs an operator. |
| Wait only for one wide shard, with which a shard notes each new partner before it sends it an object | A far commit before such a move, and a way to drop old partners. | A cut-off metro still waits. |

## Waiting after all

We built the second of those ideas. The first would have passed the tester's script, but machines that are restored from images are the likeliest way to get three old disks, and it misses those.

- A shard that has recovered serves only once every other has answered. `roost recover --without-audit` ends the wait. The order is only in the leader's memory, since a shard that has served begins no new audit. So it needs no ledger and no new format.
- That made the first option for [an object that moved twice](#two-more-that-random-stories-found) affordable. An answer now says whether its shard has passed its own audit, and clears nobody until it has. One that has gone back no longer stops the others for good: they wait for the same order.
- Reading for the same mistake found a third case. Whole old folders have an old map, which may lack the shard that an object went to. An answer says how many shards its sender knows.
- A shard whose node has yet to join has no leader and holds nothing, so nobody waits for it.

**Cost.** Shards that recover together ask each other twice, which adds a round trip. No request's path changed. The real cost is availability, whenever three members of a shard restart while any other shard is stopped or cut off:

| Before | Now |
|---|---|
| A metro that lost power served 1 s later, though another was down or it was cut off | It waits for the order |
| One machine that missed a power cut stopped its own shards until `roost recover --without` | It keeps every shard that lost power waiting for that command |

Nine stories that had such a restart now give the order, and assert what they did before. `an_acknowledgement_that_outlasts_the_recovery_of_its_sender_loses_no_object` now waits for New York's answers, since London's health comes a round later.

## After the order

An operator who ends the wait of a shard with three old disks gives an object a second owner: `known_bug_an_operators_order_gives_no_object_of_five_old_disks_a_second_owner`.
The shard holds what it held when the disks were copied, and reaches nobody who knows more. So it is the same, bit for bit, as one that lost power then, beside a metro that is gone for good. It must serve in that run, and must not in this one.
Waiting is the default and is safe in both. To refuse the order too would mean that a metro which outlives another never serves again after a power cut.

## Tests

`lost_writes.rs` among the stories, and the last three of `recover_without.rs` on real processes. `run_rewind` gives a metro five old disks under random traffic, and passed 200 seeds.
In the tester's script `roost recover` now refuses, and once the two absent nodes start, all 40 shards serve and the export is whole.

## A second model's verdict

On the wait after three restarts: **it holds after reboots.** I tried waiting only for the shards that the log names as partners, but an old log lacks just the partner that matters.
Processes that restart on running machines could be told from old disks by [a mark in memory](k30-two-crashes-beside-a-dead-site.md#a-second-models-verdict). The wide shard in the table above would spare a metro that still reaches one. Neither was built.
