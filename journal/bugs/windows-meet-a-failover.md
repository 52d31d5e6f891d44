# Calls that waited for a leader upset their window

Found by a model with `roost bench chaos --rough --rate 25000` on five nodes. No story had flooded a shard and then lost its leader.

**A panic.** In two of three runs the cluster did not recover. In the one whose logs were kept, three nodes had panicked with "it was counted as it entered".
A call that waits for a flooded shard's next leader keeps its place. If it had never been sent, it then asked for a place again, which could mark it as passing though it had not been counted so.
Now a call that has a place is admitted.

**Test.** `a_flood_through_pauses_and_restarts_leaves_every_window_rightly_counted`. Its seed 3 failed before the fix.

**Open: a late answer.** With seed 6 of that story, a gateway that no fault touched answered after more than 5 s, with or without the fix. No other of the ten seeds that were tried did.
Nodes fell silent for about 400 ms at a time there, and leaders were still losing their leases 4 s after the last fault. Whether real nodes can have such rounds, or only the simulator's costs, is not known.

A wrong guess: a call that has waited for a leader can be held with less than a second left, and held calls are shed only by their time in the hold. That did happen 53 times,
and by the code can take a call to 5.025 s. But refusing those calls at once did not change the failure, so that was left out.
