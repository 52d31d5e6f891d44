# A timer cancelled an order whose payment had been answered

Found by a model, by reading. A story then showed it. A fix for a part of it was built and taken back.

**How it showed.** An order asks for a payment, and sets a timer that gives up. The answer comes in time, but a migration or a queue holds the object up until the timer is due. The timer ran first.

**Cause.** [Every due timer goes before a message or a callback](message-passes-due-timer.md), so that none sees a job half done.

**What was tried.** A callback that is first in the queue ran at once if every due timer was set before it came. None of those was due then, so none is a step of a job. Serials show that, and they are stored, so the rule holds under any owner.

**Options, weighed on paper.**

| Rule | Against it |
|---|---|
| Every timer waits for the callbacks that its object is owed, as a deadline does | Due timers go before calls. A hall with one slow refund would answer nobody, and no timer could be a timeout |
| It waits only for what the turn that set it began | That is just the timeout |
| Messages keep their order of arrival too | Behind a backlog every timer would be late, and with it every call |
| The callback passes only the older timers | A later timer would pass an earlier one |

**Why it was taken back.** A second model read it against 0.5.0's manual, which says that due timers run before any callback. Take an order that gives up after ten minutes, since the hall frees its seats after eleven.
Its callback may confirm whatever order is still open. With the exception, a callback that was held up for two minutes found the order open, and confirmed seats that could have been sold again. Without it the order is cancelled and refunded, which is the lesser harm.

Nor did any app gain a simpler rule. An answer can still be on its way, or have failed, so the callback must handle a late success anyway, as both example shops do.

**Tests.** `interruptions::callbacks`.
