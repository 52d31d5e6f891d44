# A leader's time was 131 ms late in one simulated run

Found by the simulator, in 1 of 8,000 fresh seeds at `ce19bd8`: `roost-sim 1400006504`, which fails after 4.5 simulated seconds.

**How it showed.** A wall clock had been set, no more were wrong than the promise allows, and a node led with a time 131 ms behind the truth. The check allows 125 ms either way, so that no timer
moves by more than 250 ms. The check was made this strict together with [kept time](../kept-time.md); the old one allowed a second or more.

**Cause.** Two wall clocks were set 131 ms slow. A reading is early by its delay, so a right third clock seemed within 125 ms of them, and vouched for them. By reading, a clock
could also creep 62 ms further from the edge of what had been vouched for.

**Fix.** A peer vouches for a slower clock only within 125 ms less the round trip, and a clock creeps only within what was vouched for.

**Test.** `a_right_clock_whose_messages_are_slow_does_not_vouch_for_two_that_are_too_slow`, among the clock's unit tests.

**Cost.** Nodes whose clocks are near the limit go by their monotonic clocks more often, and then review them at every message. That was not timed.
