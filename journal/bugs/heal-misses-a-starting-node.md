# `roost fault heal` missed a starting node

Found by the outside checker, in two runs on different days. It affects only test beds.

**How it showed.** A node stayed cut off for the 70 s that the check waited, though the command had succeeded.

**Cause.** The node was down for the heal. 35 ms after its start, before it had met a peer, it was told of some slow links. A node that had been told anything took itself to have missed nothing.

**The wrong guess.** After the first run I assumed that it had met its peers just before the heal, and had it ask again across a partition. That gap is real, and has a test. I thought of this order too, and judged it too rare.
The checker's faults queue up while a node starts, so it is the usual one. I had not read the record.

**Fix.** Such a node still takes its first peer's faults, and makes its own changes again on top of them. A unit test in `faults.rs` has that order.
