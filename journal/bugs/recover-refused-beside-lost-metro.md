# While one metro was down, `roost recover` could help no shard anywhere

Found by a model tester of metros, on real processes.

**How it showed.** New York was down. London lost power, and one machine stayed off. `roost recover --without lon5-0` was refused for a shard of New York, and London's objects stayed at 503 with four good disks.

**Cause.** A waiver had a fence's check. A fence changes every shard for good, but a waiver only those that it names. Past that, the check refused any restarted shard while three nodes anywhere were silent, since it might have moved on to them.

**The fix.** The checks of members and of channels cover only the waiver's shards, and silent nodes elsewhere do not count. `roost status` advises the command for the shards that it can help, and the command says how many others are still stopped. A fence is checked as before.

**Why that is safe,** by reasoning. Three voters sync each change of voters. For all that answer to know nothing of one, each of those three must be left out, fenced, or have an old or empty disk. That is three bad disks by the waiver's own count, and the same three could hide a write of a shard that had not moved.
So the refusal guarded only against a part of the risk that the command states. That part is now unguarded, as is the check of channels against shards that do not answer. The audit still compares with those when they return.

**Not chosen.** An option by which the operator accepts it: they know no more than the command, and would always have to give it.

**Test.** `a_metro_recovers_without_one_machine_while_another_metro_is_down`.

## With two left out

A model tester of this fix left two machines out beside a silent metro, with one old disk among the other three. London sold a seat twice in one script. In another it recovered a shard that had moved to New York, and New York's nodes then set their data aside. 0.3.0 refused both.
That is three bad disks, as argued above. But the harm is far more than a lost write, and one restored folder is an easy mistake. So a waiver that leaves a shard three members, while three nodes or more are silent, now needs `--without-audit`. The operator does know whether they restored a disk.

**Test.** `three_disks_that_a_silent_metro_cannot_check_serve_only_if_the_operator_says_so`, which was written with its fix.

The next model tester followed `roost status`, which printed the command with that flag and not its condition, and sold a seat twice. The advice now states the condition and the risk, and that test checks it.
