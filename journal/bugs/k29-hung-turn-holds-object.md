# A turn that never returns holds its object

**Open** for timers, messages and callbacks, and fixed for requests. Covers K29, which [the journal](../hung-handlers.md) admitted.

**How it showed.** The object answered nobody until its node restarted. If the turn was a timer's or a message's, it hung the next owner too. Four such objects
took all of the method's threads on that node.

**Cause.** A turn had no deadline, and nothing may pass one that writes.

**Fix.** A turn is split into its handler and its ticket, and the ticket stays under the watchdog's lock. After 8 s the watchdog ends the turn with it, so exactly one
of the two can, and a late result is dropped. A request is declined and spends no key. At first a timer, a message or a callback became
`crashed` work, but [calls then overtook one that was only slow](slow-timer-overtaken.md), so that was undone.

Three things would have made that worse than the bug, and each has a rule:

| Trap | Rule |
|---|---|
| Clients repeat calls, so one bad call would hold its object nearly always and take a thread every 8 s | While an abandoned call still runs, its repeat on [the same data](repaired-object-stays-unreadable.md) fails at once |
| A write that takes 9 s applies in the last release, and would never finish | Once an abandoned turn has returned, its method gets twice that time on that node |
| A process that is paused for 8 s would abandon innocent turns | Time is counted in the watchdog's ticks, of 100 ms at most |

To accept a late result if its object has not changed meanwhile was not tried: it needs a ticket that can be used twice.

`RoostHandlerHangs` fired for any slow method in steady use, since it watched `roost_slow_threads`. It now watches `roost_stuck_threads`, which counts only the
threads of turns of over 8 s, and of effects and routes that have blocked for 10 s.

**Tests.** `a_write_that_hangs_takes_one_thread_however_often_it_is_repeated_and_spends_no_key`, `a_write_that_outlasts_its_turn_is_given_longer_when_it_is_repeated`
and `a_timer_that_never_returns_is_reported`, on real processes, and `only_a_thread_that_is_stuck_counts_as_a_handler_that_hangs`.

**Cost.** A method's first request of over 8 s on a node applies only if its caller repeats it. That caller has been told `unknown`. The watchdog cannot tell a
handler that hangs from one that waits 8 s for its disk.

**What is left.** A timer, a message or a callback that never returns holds its object, under each owner in turn, until the code is fixed or an operator
runs [`roost block`](../crashing-handlers.md).
`known_bug_an_object_outlives_a_timer_that_never_returns` shows it. No deadline can mend that. Take any limit, a timer that never returns, and one that returns a
second after the limit. Up to the limit no node can tell them apart, so a call that passes the first also passes the second, and gets a wrong answer.

The thread is lost, and may spin. A method that has lost 16 on a node runs no more there, and objects whose timers or messages need it wait until a restart.
