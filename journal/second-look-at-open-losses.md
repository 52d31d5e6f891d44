# A second look at the open losses and wrong answers

A second model, which wrote neither the code nor the arguments, wrote this. It took each line under "Lost data" and "Wrong answers" in the README at `d8b7741e`, and looked for a rule that is safe in both of the runs that the line's file compares.
All of it is by reasoning. Nothing here was built or run.

An argument **stands** if the only safe behaviour would break plain use. It **falls** if a wait, a refusal or more information would do, at a cost that a shop could bear. Many fall, so those bugs still have a fix to try.

## Lost data

| Bug | Argument | Left to try |
|---|---|---|
| [Clocks jump while every machine reboots](expiry-in-unmeasured-time.md) | Stands only for a cluster that must return unattended, and hears no other clock. [Waiting was built](waiting-for-the-time.md#three-stricter-rules), and worked | [Clocks outside the cluster](#clocks-outside-the-cluster). Keeping idempotency keys through unmeasured time is safe in both runs, and untried. A wait for only the objects with something due is untried too |
| [A rebooted metro takes another's jump](bugs/wrong-keeper-after-a-power-cut.md) | Falls, if the two were in touch between their reboots | [Store a stopwatch's lap](#stopwatches) |
| [A shard carries a jump between metros](bugs/spanning-shard-carries-a-jump.md) | Falls. Its file agrees that not following is better, and has no attempt | Build its three steps. For the second, a voter denies its vote to a candidate with a foreign time. The request bears that time, so no ordinary failover waits. A shard with no three that agree waits for `accept-time` |
| [Two lost nodes beside two old folders](bugs/fenced-attesters-vouch.md) | Falls, unless memory is restored too | Where there are only two vouchers, a clean stop counts only with a mark in the machine's memory, which the next start uses up. A restored folder has none. Two reboots beside a dead site would then need `roost recover`, and two restarts of the process would not |
| [A client's copy after a rollback](bugs/edge-move-loses-member.md) | Stands | None. To refuse writes that lack the member while the old build runs would stop its sales, and the copy can come later |
| [A map that only 0.3.0 has run](bugs/rollback-erases-flattened-map.md) | Falls. No higher schema can have dropped a member at schema 1 | Hold up such writes at schema 1, as [for catch-alls](bugs/default-swallows-catch-all.md). Past that, the wait would cost one `roost retire`, as for early releases' rows. **Built** for schema 1 |
| [`Value` in place of `Json`](bugs/value-rounds-stored-json.md) | There is none, and no attempt | Have `Json` mark its schema, record that among the restrictions, and refuse the change. **Built** |
| [`deny_unknown_fields` comes off before a catch-all](bugs/default-swallows-catch-all.md) | Falls. The rows look alike, but the builds do not | Record that among the restrictions too, and refuse the build at any schema until `roost retire`. **Built** past schema 1, since rows wait at schema 1 |
| [A file from 0.3.0 lacks its spans](bugs/import-outruns-its-spans.md#still-open-files-that-030-took) | Falls. A refusal that an operator can lift leaves the file restorable | Refuse such a file with an expiring class until the operator confirms the spans, as for a file from the future. At the least, refuse one with objects that had already expired by today's span when it was taken |
| With the old SDK, [an `update` erases a cell](bugs/update-in-place-erases-cell.md), or [a `#` field is forgotten](bugs/private-field-is-forgotten.md) | Stands. Real attempts stopped right programs | None |
| [A metro is lost for good](partial-exports.md#what-no-restore-can-know) | Stands for the loss, and falls for the repeat | The export names the doubtful messages. Import those as failed work, to be retried or discarded |

## Wrong answers

| Bug | Argument | Left to try |
|---|---|---|
| [Clocks lose part of a power cut](waiting-for-the-time.md#what-is-left) | As for clocks that jump | [Clocks outside the cluster](#clocks-outside-the-cluster) |
| [A start is up to 10 s late](waiting-for-the-time.md#three-stricter-rules) | Falls. The rule that was built failed no story, and the manual already says to start after NTP | Keep that rule. Or let clocks dissent from 2 s, which spares those that boot to the second |
| [A shard was paused, and its wall clocks stay behind](bugs/paused-machines-leave-the-time-late.md#what-is-left) | Falls beside another metro | [Wait when stopwatches show a pause](#stopwatches) |
| [A shard was paused, and no node ran on](bugs/paused-machines-leave-the-time-late.md#what-is-left) | Stands if no client ran on either. A real attempt failed | [Clocks outside the cluster](#clocks-outside-the-cluster) |
| [A resumed leader's hold is short](bugs/resumed-leader-shortens-a-hold.md#what-is-left) | Falls. It gives a cost, of 2.6 ms | Call the roll before messages and callbacks that go by the time, once for each batch. Trust no stamp from the leader's own machine |
| [Snapshots after a hidden pause](bugs/k9-hidden-pause.md) | Stands for curl and for watches | Roost's clients could stamp reads, as they do writes. A stamp that is ahead sends that read to the owner |
| [A late copy with no stamp](what-no-design-prevents.md#a-late-copy-with-no-stamp) | Stands | None. To keep a hash of each such write for a day would only move the limit, and refuse a key's lawful reuse |
| [An operator ends the wait of old disks](bugs/two-owners-after-lost-writes.md#after-the-order) | Stands. The default already waits | None |
| [An empty id's time goes back](bugs/time-goes-back-after-refusal.md#what-is-left) | Stands for the jump | Its file has two untried fixes for the 250 ms |
| [Two visitors send one key](bugs/visitors-share-keys.md) | Stands | None |
| [A handler ignores its key](bugs/repeated-put-applies-twice.md) | Stands for a first run that was cut short. A real attempt failed | Store the response of a run that ended after a write with no key, and give it to repeats. No single write is skipped, which is what broke the attempt. Each keyed PUT would cost a lookup. **Not built:** its file has the harm to plain use |
| [A route with no version header](bugs/edge-snapshot-goes-backwards.md) | Stands | None |
| [A flattened `None`](bugs/flattened-none-reads-as-some.md) | Stands for stored rows. A real attempt failed | Refuse a build that gains such a type, which stops no app that already has one. **Built** for stored fields |
| [`on_leave` reads another value](bugs/work-read-as-another-value.md) | Falls. The stored text could say how its build read it | Store a fingerprint of the arguments as that build writes them back, and check only those that it read whole. **Built,** with the text in place of a fingerprint |
| [A second charge at a server that cannot list](bugs/unlisted-halls-charge-twice.md) | Stands for an operator's false word. Falls for a hall made before `finish-upgrade`, if this release ran the import | Refuse a whole import until the upgrade is finished. A new cluster would never meet that refusal |
| [Other apps get new effect keys](payments-across-a-restore.md) | Stands | None |
| [A copy refunds its live original's sales](bugs/lost-charges-wait-for-an-audit.md) | Falls | [Ask the operator](#one-word-after-a-restore) |
| [Lost charges stand until an audit](bugs/lost-charges-wait-for-an-audit.md) | Stands for an audit that starts by itself, of which a real attempt failed. Falls if the shop waits | [The same](#one-word-after-a-restore) |
| [A newer export has refunded seats](bugs/restored-twice-charged-twice.md#a-newer-export-after-a-successor-has-run) | Stands for mending them, and not for naming them late | List the charges at the import, and refund nothing. That is safe in a rehearsal too |
| [A continuous backup tears a client's writes](bugs/continuous-cut-tears-a-client.md) | Stands only for the backup's reader. There is no attempt | Its file names one: gateways carry the stamp |
| [A list from a hash table](bugs/effect-key-changes-with-map-order.md), and [messages in its order](bugs/hashmap-order-changes-keys-through-messages.md) | Real attempts failed for messages, but the argument [has fallen before](what-no-design-prevents.md#messages-in-a-hashmaps-order) | Seed a turn's tables from its lineage. A thread for each turn cost 35 to 150 µs there |
| [Versions go back after a restore by a wrong clock](bugs/blind-step-takes-versions-back.md) | Stands | None. A note beside the file would miss its copies |
| [A follower misses a replaced list](bugs/follower-misses-replaced-list.md) | Stands before `finish-upgrade`. There is none for a recovery | Begin a new stretch, with a drawn name, at a list's first push after each recovery |

## Stopwatches

The arguments about two metros are older than [stopwatches](bugs/paused-machines-leave-the-time-late.md#stopwatches), which tell their runs apart.

**After a reboot.** Let a node store its last lap: the stranger's process, that process's monotonic clock, and its own time. If the same process answers after the reboot, its clock has measured the outage, whatever its time says.
The node waits if the time that it is offered is over 10 s from that, plus drift. Beside a metro that is right, the two agree and nothing waits. Laps are a minute apart, so a node must also take one when a stranger returns.

**After a pause.** A node whose wall clocks stay behind may not move on alone, but it can stop. If two stopwatches have gained over 10 s on it, it disputes the time, and stores nothing that goes by it.
A failed time server moves no monotonic clock, so this lacks the fault of the wait that was tried. Holds can still be short until the next lap.

## Clocks outside the cluster

A jump and an outage give the nodes the same messages only if no client has outlived them. A stamp is the cluster's last time plus what the client's monotonic clock has counted, so an app's server that ran on has measured the outage, or the pause.

After a start that only wall clocks measured, nodes could give out no time and ring nothing for some seconds. If stamps with a server's token contradict the time by over 10 s, they wait for `accept-time`. A stamp would never set the time, so a false one costs only a wait.
A late copy must not count, so the node should ask for the stamp again. The `Date` of a backup's bucket could dissent in the same way. This narrows the bugs and does not end them, since every client may have lost power too.

## One word after a restore

A shop cannot tell a rehearsal from a true successor. But an operator runs every restore, so to ask costs no unattended recovery, as it would after a power cut.

A restored shop could hold its paid orders, and refund nothing, until one call says that the old cluster has stopped for good. That call would start the audit of every hall that has not been resumed, including those that will sell no more.
A copy then refunds nothing by default. What is left is an operator's false word. The cost is one more step in each restore, which 0.3.0's manual does not have.
