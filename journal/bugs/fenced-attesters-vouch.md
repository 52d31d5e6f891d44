# Fenced nodes vouched for a restored folder

A lead from a model tester's list. The model that fixed recovery showed it on real processes.

**How it showed.** A node stops cleanly while one member is dead. Two of its three attesters then freeze, and are declared lost and replaced. Later the node's *whole folder* is put back from that stop,
the two thaw, and the three reach no other node. They vouched for it, elected a leader, and a read gave version 1 where version 2 was acknowledged.

**Cause.** The three hold exactly what they would hold had nothing happened since the stop.

**The fix.** We first took that for proof that the fix would end the promise about a dead site and two clean restarts. But in that case the *other* restarted member is there too. It cannot vouch, having restarted, but
it knows of fences, which are on its disk: two are fenced only if the other three answer. So with only two vouchers, a third voter that has its rows must second them. The script now gets 503.

| Option | Why not |
|---|---|
| Need three vouchers | Three confirmed members need no vouching, so that deletes clean stops. |
| Let attesters forget after some minutes | The script takes 30 s, and it would rest on clocks. |
| Tie the receipts to a file's inode, or to a token in memory | A disk's snapshot keeps the first, and a reboot loses the second. |

**What is left.** A folder from before `finish-upgrade` goes by the old rule, since d031bd6 cannot second. A seconder whose whole folder is old too knows nothing, and nor does one that missed the fence's news though it took part in the recovery.

**Cost.** Beside a dead site, two members that stopped must both return. One used to be enough. And beside two dead members, a clean restart of a third now stops the shard until one returns or `declare-lost` is run, where d031bd6 served again in a second.
A model tester showed both (`clean-restart-beside-two-dead`), and found that the story which we had changed hid them. Those three nodes hold just what the three of the bug do, so one cannot serve without the other.
We kept the fix: the outage has a safe way out, and `roost drain` refuses that restart. Its test is `known_bug_a_shard_outlasts_a_clean_restart_beside_two_dead_members`. The same tester showed the seconder with an old folder (`restored-pair-seconds`), which takes four bad disks.

**Tests.** `fenced_attesters_do_not_confirm_a_whole_old_folder` and `fenced_attesters_do_not_confirm_old_data`.

What is left is shown by `known_bug_fenced_attesters_do_not_confirm_two_whole_old_folders`.

## Waiting for the fifth member

A model tester showed that case on real processes. Only the fifth member, which is down, knows of the fence.

**The attempt.** With only two vouchers, we made a member wait until all four others have answered. Seven of the 12 stories of clean stops and restarts then failed, `a_dead_site_and_two_clean_restarts_do_not_stop_a_shard` among them.
A shard whose five members all answer can recover anyway, so that rule leaves clean stops no use. It was not kept, and we did not run the known bug's test under it.

**Left to try.** In a larger cluster, have two vouchers be seconded by a node outside the shard as well, since every node hears of a fence. That leaves a cluster of five, and makes a cut-off metro with a dead site wait.
Or let `roost recover --without` take the place of clean stops beside a dead member, which deletes the mechanism and makes such a restart need an operator.

## A seconder outside the shard

Another model weighed those two, on paper.

- A node outside the shard helps only if the four can reach it and it knows of the fence. In the bug they reach no such node. So the rule could only make them wait, as it would every cut-off metro with a dead site, and a cluster of five has nobody to ask.
- An audit does not help: in a cluster of five, every shard has the same four old members, and they agree.
- Deleting clean stops ends this run, and leaves the next. With a third folder restored, all five members answer and recover, just as after a power cut. It would raise the bad disks that are needed from four to five, and cost an operator whenever two nodes restart beside a dead site.

## A second model's verdict

On the clean restart beside two dead members: **it holds after a reboot, if the three reach nobody else.** The table drops a token in memory because a reboot loses it. But losing it is safe, and most clean restarts are of the process alone.
So [such a mark](k30-two-crashes-beside-a-dead-site.md#a-second-models-verdict) would end most of these waits. This is by reasoning, and it was not built.
