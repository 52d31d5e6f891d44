# `turn.send` to an invalid id committed, and the message was dropped

Found by a model that built an app from the manual. A ticket was handed to an id that no object can have: the call got 200, and the ticket was gone.

**Cause.** Only the host checked the receiver, after the turn. It told a callback, and with none it wrote a line in the log. `World` did the same, so no test showed it.

**Fix.** `Turn::send` checks the id and fails the turn, so every host agrees. A request gets 422, since the id most often comes from its arguments. Other work is kept
as `crashed`.

| Option | Why not |
|---|---|
| A refusal, such as 409 `invalid_id` | A refused *message* is final, so a turn that relays one would lose it in the same way. |
| A panic for requests too | A user's typing error would be a 500 and count in `handler_panics`. |
| Keep the message as failed work | The caller has had its 200 by then, and no deploy can deliver it. |
| Fail `ask` too | Its callback hears the failure, the manual promises that, and Larkspur relies on it for a sale that cannot exist. |

**The rest of the kind,** by reading all that a turn hands over:

| What | Found |
|---|---|
| A class's name that is empty, too long or has a `/` | Dropped by a cluster in the same way, and *delivered* by `World`. Now `with_class`, `send` and `ask` panic. |
| A class, method or effect that the build lacks | Kept as `unsupported`. |
| Sizes and counts of timers, messages, effects and callbacks, and timers' names | The turn fails with 413. |
| Arguments that JSON would change | The turn panics. |
| An unknown site after `@` in an id | It is only a hint of where to be born. |
| A timer that is set before `turn.delete()` | Dropped, which is what the turn asked for. |
| A `send` that its receiver refuses | Final, by the receiver's own code. Keeping it would block the pair's later messages, and Larkspur's `unlock` is refused in ordinary use. The manual now says to `ask`. It has [since been listed](refused-send-vanishes.md). |

**Tests.** `a_turn_that_sends_to_an_impossible_id_fails_and_changes_nothing` and the three after it, in the SDK's `turns.rs`.
