# A leader's time was 131 ms late in one simulated run

**Open.** Found by the simulator, in 1 of 8,000 fresh seeds at `ce19bd8`: `roost-sim 1400006504`, which fails after 4.5 simulated seconds.

**How it showed.** A wall clock had been set, no more were wrong than the promise allows, and a node led with a time 131 ms behind the truth. The check allows 125 ms either way, so that no timer
moves by more than 250 ms. The check was made this strict together with [kept time](../kept-time.md); the old one allowed a second or more.

**Cause.** Not traced. There is no story yet, and any change to the core gives the seed another, so trace it at that commit.
