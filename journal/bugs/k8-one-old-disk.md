# One old disk gave a shard two leaders

Covers `member-leads/k8-one-old-disk` and K8. Listed by a model's reading, and shown by the model tester of membership leads.

**How it showed.** Two members were replaced while down, and two more were removed. The fifth came back with an old `data/`, and recovered the first five with the two stale ones. Version 6 read as version 1.

**Cause.** A fence excused its node from every recovery, even of a membership that had passed before the fence. The tombstones that would have refused went with the removed nodes.

**Fix.** No recovery elects a log that ends before a landmark, which fences carry and members note. See [the rule](../recovery-rule.md), with the options and the cost.

**Wrong guess.** That it was enough to tell `remove` from `declare-lost`. Both lose the same witnesses, and so does emptying a former member's disk.

**Tests.** `one_old_disk_brings_back_no_membership_*` and `a_former_member_whose_disk_was_emptied_still_vetoes_by_its_own_map` in `roost-raft`; `old_folders` on real processes; the story in `departures.rs`,
which fails with `IgnoredLandmark` planted. About one random seed in fifty now removes members beside old disks, and the simulator's retirements end in a fence. With the bug planted, 7 of seeds 0 to 699 fail.
