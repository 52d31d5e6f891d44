# A learner brought a false jump home

**Who found it.** Seed 5003968 at a0b02448: "node 5 leads with a time 6794278 ms out". It was not shown on real processes.

**Cause.** Five sites had two nodes each, so the even and the odd nodes shared no shard. An even node was retired, and its shards took odd node 5 as a learner. Just then an operator accepted a false jump among the even nodes.
Their leaders dropped the learner for its foreign time, as they should. But a node went by the voters of every shard that it had a copy of. One of them had shown node 5 the same time just before, so its leap looked like proof that node 5 had been paused.
The wall clocks had jumped too, and refuted nothing. Node 5 then led its own shards nearly two hours ahead, which frees holds and expires objects that the false word never reached.

**Wrong guess.** That the simulator should excuse it, as it does a node that shares a shard with one that had the order. But the shard had refused this node so that no time would pass between them.

| Option | Verdict |
|---|---|
| Drop the copy sooner | The news can always be late. |
| Count a learner's shards only until it has the time | A learner that reboots would still take the later time. |
| **Go by the shards in which the node votes, and by the others only if it votes in none** | Built. A promotion never needed the learner's time, and its new fellows must still show the same time once before they count. |

**What is left.** A voter that spans two groups still carries a jump that comes after its promotion.

**Test.** `a_learner_does_not_follow_a_jump_that_its_new_shard_accepts`.
