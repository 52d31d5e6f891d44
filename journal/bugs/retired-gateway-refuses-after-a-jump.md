# A node in no shard refuses writes for 20 s after an accepted jump

**Open.** It costs availability only.

**Who found it.** A random story with a lost metro, in which two nodes had been retired and the clocks were put forward by 85 minutes.

**How it shows.** A node has left its shards and still takes calls. Its wall clock jumps forward with the others', and an operator accepts that. Until 20 s after the jump, a write with no key and no stamp
through that node gets 503 `unavailable`. After that its writes are served again.

**Cause.** Such a node keeps no time, so it disputes none and `roost accept-time` passes it by. Its guess stays behind, and the owner refuses its stamp. A wall clock that has just jumped, and a shard whose time is far ahead,
are exactly what a machine sees after a pause that stopped its clocks. So the gateway takes the write for an old one, and will not stamp it anew (`has_outlasted_a_pause`).

**Why it stays.** The refusal is the safe side of a doubt. The remedy would be for a node in no shard to ask its contacts for the time when a stamp is refused, which was not built. A random story can still meet this.

**Test.** `known_bug_a_node_in_no_shard_takes_writes_just_after_an_accepted_jump`.
