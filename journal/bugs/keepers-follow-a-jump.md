**Open.** Members that had kept the time followed a jump forward.

Found by the simulator: seed 1500000111 at e79eb89, the only failure of 1,500. It has not been shown on real processes, and is only partly traced.

**How it shows.** Nearly every clock steps by hours or days about once a second, while nodes restart. At 38 s a metro with no keeper starts 12.6 days ahead, which is the loss that cannot be fixed, and is excused.
At 46.1 s seven of its nodes rightly dispute a further jump of 26 hours. At 46.7 s one of them leads with that jump made.

**Cause,** a guess. A node that started then set its time by the clocks, and the others caught up with it, since [the latest time wins](../latest-time.md) and three wall clocks allowed it.
It fails the same with and without the two fixes of the time that we undid.

**Test.** None yet. It needs a story before the core changes.
