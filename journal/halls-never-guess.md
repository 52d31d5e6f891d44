# A hall never guesses whether it has a queue

Three fixes had the queue tell its hall, and each left a time in which the hall had not been told and served anyone: [a hall made again](bugs/remade-hall-unguarded.md),
[a quick setup](bugs/quick-setup-leaves-hall-unguarded.md), [admissions from before the opening](bugs/admitted-buyer-refused-at-opening.md), and a queue with no pace.
To a new hall, "no queue" and "not told yet" are the same state. Whichever answer it gives at once is wrong for one of them.

**The rule.** A hall that does not know asks, and users' holds wait. It knows once the queue says that no server runs it, or has sent all who were shown an admission.
A server runs a queue once it has paced it, admitted from it, or called `guard_hall`. A queue that comes to be run tells its hall once, and the hall is then back to waiting.
Halls from earlier releases have no such note, so they ask too.

| Option | Against it |
|---|---|
| The queue tells the hall more often | Only shortens the window, and costs a message for each join |
| The queue marks the hall's id before `create` | A `DELETE` drops the mark, and the hall is born far away |
| `create` asks, and the hall is open meanwhile | A window of a round trip, and of the whole backfill: 1.8 s with 200,000 queued, as a model tester measured |
| `create` asks, and the hall refuses meanwhile | Refuses the first users of a hall with no queue, for good under their keys. Every hall pays, also those that only servers call |
| Grant the hold, and take it back | A confirmed hold vanishes |
| A timer that sets itself for now holds the calls back | 32,000 logged turns a second until the answer comes |
| **The hold waits** | The SDK had no way to say so |

So the SDK gained `turn.postpone()`. The owner keeps the turn's changes, records no answer and turns the try away, which gateways of both releases already repeat. A try that changed something [stays in doubt](bugs/postponed-call-says-not-applied.md). A `World` moves its clock while it does the same.

**Tests.** Larkspur's `admission.rs` has the rule, with `a_queue_that_admits_by_hand_guards_a_hall_that_was_open` for a queue with no pace. `guarded_halls` in the simulator has the waiting.

**Cost.** A hall's first hold by a user takes a round trip to the queue's id, and up to 160 ms more. While that id cannot be reached, such a hall serves no user. The hall gets two more versions.
A program that admits by hand and lets users hold seats before their turn is now refused. None of it was measured. The queue's files moved into the hall's folder, since the two now call each other.

**What is left.** A hall that has served users with no queue stays open for the one hop that the queue's message takes after `pace` has answered. `admit` [waits for that hop](bugs/admitted-buyer-refused-by-guarded-hall.md). `create_guarded` and the sale's `POST` never open it.

**The checker.** Since `admit` now guards a hall of the same id, `position` can say `admitting` in the simulator's traffic, and the history checker took that for a buyer whose admission was lost. One story failed at some commits and passed at others.
On 40 seeds it failed 6 times, and never once the checker counted `admitting` as the queue's admission. That `admitted` follows only when the hall has heard is for Larkspur's own tests.
