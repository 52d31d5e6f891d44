# Timers and messages fill the disks that calls cannot

**Still open.** Two fixes were tried, and undone.

**Found by** the model that fixed [full disks](k27-full-disks.md). It was shown only in the simulator.

**How it showed.** A timer that added a row ten times a second went on while every member's disk was all but full. On real disks the nodes would then stop, for every tenant.

**Cause.** Timers, messages and callbacks are exempt with no limit, so that checkouts can end.

**The fix that failed.** Once most of the room that is kept had gone, a task that would leave more stored than it freed was kept as failed work.
A model tester then left 18 of 128 MiB on real nodes' disks for 50 s. One timer sent an order to a ledger, and another deleted the order 6 s later.
The first was kept as failed, and the second ran and erased it: 5 of 5 orders were lost. Auctions also took bids 35 s after their closing timer. Release 0.3.0 does neither.

The wrong guess was that failed work is a safe place to wait. Later timers and calls pass it, which is right for a handler that is broken and wrong for one that is sound.
Lost data is worse than a stopped node, so the fix was undone before any release had it.

| Other option, by reasoning | Against it |
|---|---|
| Stop them as soon as calls are refused | A checkout that was charged would not end |
| Leave the task due, and refuse the object's calls until it fits | It keeps the order. But a delete waits behind a due timer too, so the object that fills the disk could not be removed. A task that stays due is also run again at once, so it needs a wait that more room ends |

**The second fix.** It slows the sources, and skips nothing. Once the room that is kept runs low, an object whose timer stores anything rests, as it does beside a backlog of effects: its alarms no longer wake it.
A call or a message still does, and runs all that is due first, so nothing passes a timer and a delete gets through. An object that gets a message tells the sender's shard that it is swamped, which refuses calls and rests timers that would send it more.

**Why that was undone too.** A model tester lost 15 orders of 15 to it, of which 10 were charged. A rest keeps the order of the timers that exist. But a deadline falls due during it, and then runs ahead of a payment's callback, or of a step that a late timer has yet to set.
The tester's untried idea is to rest only an object whose timers have stored much since room ran out. [Other rests](rest-lets-deadline-pass.md) have the same flaw.

**Tests.** `known_bug_a_timer_adds_nothing_to_a_shard_that_has_no_room` and `known_bug_messages_to_ever_new_objects_add_nothing_to_a_shard_that_has_no_room`.
`no_timer_or_call_passes_a_timer_for_lack_of_room_and_its_object_can_be_deleted` is the case that undid the first fix.
