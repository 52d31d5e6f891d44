# Watches that poll starved each other

Found by the model testers of objects, of the record and of stress, and reported as `watch-polls-starve`, `dead-watches-starve-live-ones` and `unborn-watches`. A lead, that a
watch of an unborn object could be silent for 9.4 s, proved true and had the same root.

**Cause.** Each watch with no copy polled for itself, through one queue for the node with 64 polls in flight. Waiting in it was no stall, unless some other poll failed. An unborn
object was asked every 5 s, and that poll took 4.4 s to fail.

**Fix.** One watch, the quickest, polls for an object's version, and the others poll only when that has risen. Polls wait in lanes by shard and purpose, and retries apart, each with a window that
grows with answers. Whether a watch is stalled follows [one rule](../watches-are-current-or-stalled.md), and an unborn object is asked every 2 s so that the rule holds for it too.

| On real processes | Before | After |
|---|---|---|
| 4,000 watches in Tokyo of a queue confined to London see a change, median and longest | 4.1 s and 8.2 s | 0.7 s and 1.2 s |
| A near watch sees a change beside 640 of a lost metro | 40 s | 0.02 s |
| Of 20,000 watches of unborn carts, those that do not start | 9,740 | 0 |

**Rejected.**

- Raising the 64 for the node floods near owners, and lost shards still fill it. A window that grows with the round trip lets a far node ask about as often as a near one always could.
- A message that asks only for a version needs a new wire version, and so would do nothing until an upgrade is finished. `Inspect` gives a version, but passes timers that are due.
- Proving that an object is still unborn by its stream's proofs would save the polls. But a holder passes on `Unborn` with no proof, so it too needs a new wire version.

**Tests.** In `stories/stalled_watches.rs`: `many_watches_of_a_confined_object_share_one_poll_and_all_see_a_change`, `watches_that_wait_long_for_their_polls_say_that_they_are_stalled`,
`watches_of_lost_objects_all_stall_in_time_and_hold_up_no_others`, `a_new_watch_starts_at_once_beside_thousands_of_unborn_objects` and `a_watch_of_an_unborn_object_stalls_as_soon_as_any_other`.

**Cost.** All but one of an object's polling watches see a change one round trip later. Unborn objects are polled 2.5 times as often, and those polls are now sent: 10,000 a second for 20,000 watches.
Their processor time was not measured. On a machine with three times more work than cores, the last of those watches took 0.08 s to start in one run and 1.5 s in another. The same load with carts
that exist had 308 watches fail to start in one run of four, while a compiler ran beside it. In runs that alternated with the last release, neither failed, and this build was no slower.
