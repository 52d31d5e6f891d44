# Equal hot objects went round the metro without end

**Who found it.** A model tester of the system's limits.

**How it showed.** Seven objects that each took a fifth of a thread moved about 350 times in 40 s, under steady demand.

**Cause.** Heat was the last 8 ms of an object's work, which is eight dear calls, so it varied by 30%. A move needed a gain of only 20%, and was considered at every measurement.

**Fix.** Heat is [smoothed over a second](../hot-objects-stay-apart.md). The node keeps it, and not the object, so it outlasts a move or a failover nearby. Objects that are not quite hot count against their thread, or one at the limit would make that seem empty half of the time.

**Cost.** An object that was warm is found hot up to 0.2 s later.

**Test.** `hot_threads::equal_hot_objects_that_outnumber_the_threads_come_to_rest`, which had 288 moves in 10 s and now has none.
