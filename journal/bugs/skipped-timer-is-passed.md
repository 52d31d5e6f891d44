# When a method's four threads are stuck, other objects' calls pass their due timers

**Open.** Covers `skipped-timer-is-passed`, found by the model tester of the core.

**How it showed.** A timer's or a callback's method took 3 s on four objects of one node, with no fault. On a fifth, whose own turn was instant, a timer was to
close an offer after 0.4 s. A call at 1.9 s took the offer. In the same way a callback of an object with no state was listed as `crashed`, "its turn could not
be run", and had not run 22 s after the slow turns ended: it needs an operator or a new owner. Both showed in 2 runs of 2, and neither with three slow objects.

**Cause.** After 2 s, `Aside::skip_if_stuck` in the node skips every waiting turn but a message's. `commit_turn` takes a skipped task for a panic, so the timer
is put off by a backoff, and the queued call starts. For a callback on an empty object, `History::next_try` gives no next try.

**Elsewhere, by reading.** The same happens past 4,096 held turns while a build awaits admission, and `check_backlog` parks such callbacks too.

**A fix.** Not tried. Timers and callbacks could wait as messages do, if `Turn::may_be_skipped` were true of requests alone. The bound on held turns would then
not cover them.

**Test.** `known_bug_no_call_passes_a_due_timer_whose_method_is_slow_elsewhere`, on real processes. It holds with three stuck objects. The parked callback has
no test of its own.
