# A timer cancelled an order whose payment had been answered

Found by a model, by reading. A story then showed it. It is fixed only in part.

**How it showed.** An order asks for a payment, and sets a timer that gives up. The answer comes in time, but a migration or a queue holds the object up until the timer is due. The timer ran first.

**Cause.** [Every due timer goes before a message or a callback](message-passes-due-timer.md), so that none sees a job half done.

**Fix.** A callback that is first in the queue runs at once if every due timer was set before it came. None of those was due then, so none is a step of a job. Serials show that, and they are stored, so the rule holds under any owner.

**Options, weighed on paper.**

| Rule | Against it |
|---|---|
| Every timer waits for the callbacks that its object is owed, as a deadline does | Due timers go before calls. A hall with one slow refund would answer nobody, and no timer could be a timeout |
| It waits only for what the turn that set it began | That is just the timeout |
| Messages keep their order of arrival too | Behind a backlog every timer would be late, and with it every call |
| The callback passes only the older timers | A later timer would pass an earlier one |

**What stays.**

- An answer that is still on its way. A bank that has not charged and one whose answer was lost in a failover look alike until the effect has run again. To ring is wrong in one run, and to wait in the other. So the callback must handle a late success, as both example shops do.
- A callback that has failed, or that waits behind a message or beside a later timer. These could be fixed, by shutting the object as a deadline does. That was not tried.
- The limits of a million turns for a job, and of a minute for a deadline's steps. They tell an endless chain from a long one, which no rule about order does.

**Cost.** Such a callback can see a time at which a timer is due and has not run.

**Tests.** `interruptions::callbacks`.
