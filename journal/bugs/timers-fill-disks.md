# Timers and messages filled the disks that calls could not

**Found by** the model that fixed [full disks](k27-full-disks.md), which left it open. It was shown only in the simulator.

**How it showed.** A timer that added a row ten times a second went on while every member's disk was all but full. On real disks the nodes would then stop, for every tenant.

**Cause.** Timers, messages and callbacks were exempt with no limit, so that checkouts could end.

**Fix.** They stay exempt for the first part of the room that is kept. Once the leader's disk has no room for a copy, or the shard has no three members that take entries, a task
that would leave more stored than it frees is kept as failed work. The task itself counts as freed, so a timer that only replaces a value still runs. A failed message holds up its sender, as any does.

| Option, by reasoning | Against it |
|---|---|
| Stop them as soon as calls are refused | A checkout that was charged would not end |
| Leave the task due, with no record | Calls never pass a due timer, so the object could not be read or cleaned up |
| A cause of its own for such work | A new stored value, which 0.3.0 could not read |

**Cost.** Such work is listed as `crashed`, with the reason in its error, and calls pass it as they do any failed timer. Its next try can come ten minutes after there is room.
Every tenant's growing work in that shard waits, since there is no quota for each.

**What is left.** Small objects that arrive, each new sender's first batch of messages, and the results of effects that have begun are still stored. So is one record for each task that is kept.

**Tests.** `a_timer_adds_nothing_to_a_shard_that_has_no_room_and_goes_on_once_it_has`, `nor_does_one_whose_leader_has_room_though_a_timer_that_frees_some_runs` and
`a_message_waits_for_room_and_is_then_delivered`. Each failed before the fix. No real disk was filled by a timer.
