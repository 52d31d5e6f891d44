# Timers and messages fill the disks that calls cannot

**Partly fixed.** The first fix was undone.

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

**The fix.** It slows the sources, and skips nothing. Once the room that is kept runs low, an object whose timer stores anything rests, as it does beside a backlog of effects: its alarms no longer wake it.
A call or a message still does, and runs all that is due first, so nothing passes a timer and a delete gets through. An object that gets a message tells the sender's shard that it is swamped, which refuses calls and rests timers that would send it more.

**Cost.** On such a shard, an object that nobody calls runs its later timers, effects and callbacks late. Calls elsewhere that send it messages get 429. Each timer's turn and each batch of mail looks at the members' room, which was not timed.

**What is left.** Each read of a resting object runs its due timers. Senders are slowed for one receiver at a time, get a message through every 5 s, and are not slowed if they are handlers of messages. Small objects still arrive.

**Tests.** `a_timer_rests_while_its_shard_has_no_room` and `so_does_one_that_sends_messages_there`. `no_timer_or_call_passes_a_timer_for_lack_of_room_and_a_resting_object_can_be_deleted` is the case that undid the first fix.
`known_bug_messages_to_ever_new_objects_add_nothing_to_a_shard_that_has_no_room` shows part of what is left.
