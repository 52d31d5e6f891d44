# A node in no shard refused writes for 20 s after an accepted jump

**Who found it.** A random story with a lost metro, in which two nodes had been retired and the clocks were put forward by 85 minutes.

**How it shows.** A node has left its shards and still takes calls. Its wall clock jumps forward with the others', and an operator accepts that. Until 20 s after the jump, a write with no key and no stamp
through that node gets 503 `unavailable`. After that its writes are served again.

**Cause.** Such a node keeps no time, so it disputes none and `roost accept-time` passes it by. Its guess stays behind, and the owner refuses its stamp. A wall clock that has just jumped, and a shard whose time is far ahead,
are exactly what a machine sees after a pause that stopped its clocks. So the gateway takes the write for an old one, and will not stamp it anew (`has_outlasted_a_pause`).

**Fix.** A node in no shard pings the four nearest nodes at each heartbeat, and its guess follows their answers. It always did follow whoever it heard, but it had asked nobody.

| Option | Against it |
|---|---|
| Ask only when a stamp is refused | That write has failed by then, and tokens would go by the old time meanwhile. |
| Ask its contacts, as a node that starts does | They are in every region, and a guess follows the latest time. One metro that is ahead would take it along. |
| Let it keep the time | Its peers would then take it for a keeper, though no shard's wall clocks check it. |

**Cost.** Up to 20 pings a second, from such a node alone.

**Test.** `a_node_in_no_shard_takes_writes_just_after_an_accepted_jump`.
