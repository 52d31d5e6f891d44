**Open.** A follower once took 184 s to return under load.

Covers K25. Found by the `rejoin` drill.

**How it showed.** A follower paused for 12 s under 50,000 writes/s. It was back after 41 to 49 s on a quiet machine, and after 184 s in one run on [a starved one](../copier.md). The drill's limit was raised from 45 s to 120.

**Cause.** Not traced. [Lost bookings](stand-in-death-swaps-learner.md) were a guess, but they need a dead stand-in, which the drill does not stage.

**Test.** None. It was seen once, with a load on the machine that no story reproduces.
