# A quick failover had its backlog refused, and a slow one did not

Found by a model, in a run on thirty machines with two of them frozen.

**How it showed.** An orphan waited 2.2 s, where 0.5.0's waited 1.4 s on the same machines. One survivor had refused 7,000 calls, from 0.9 s after the freeze, and their clients came back a second later.

**Cause.** For 3 s after a failover, a gateway holds calls for up to 1 s before it refuses them, since the backlog is a burst that will pass. But it noted a failover only when it parked a call, which it does once the leader's link has been silent for 300 ms.
A busy shard has its next leader sooner than that. So the usual rule applied, and refused after half a second. 0.5.0 has the same flaw, but its failover in that run seems to have been slow enough.

**Fix.** The gateway notes it when it begins to resume calls, which every failover comes to. The note on parking is gone.

**A wrong guess.** I first blamed the new shedding in the driver's tray. But three nodes had refused calls of nearly the same age, which only a window's timer explains.

**Cost.** A broken link also resumes calls, so for 3 s after one a flood is held for up to 1 s.

**Test.** `nor_does_the_successor_of_one_that_falls_silent` had 82 calls refused, at 80% of a node's capacity, and now has none. At 88% in a metro of seven, 306 became 10. It has not run on the machines again.
