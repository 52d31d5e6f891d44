# A confinement succeeded while an absent node outside it had the rows

**Found by** the model that made [a confinement wait](k41-copies-outside-confinement.md), which left it open.

**How it showed.** With one of New York's nodes killed, `roost move --confine` to London printed that the object was confined.

**Cause.** The order waited only for copies that go by themselves.

**Fix.** The owner names the usual members of the object's earlier shards that lie outside its sites. After its wait, the gateway asks each whether it has caught up with its shards.
If one does not say so, the order gets 409 `still_exposed` with its name. The object stays confined, and the order can be repeated. The question is new, so it waits for `finish-upgrade`.

| Option, by reasoning | Against it |
|---|---|
| Ask every node outside the sites | Among 240 sites, some node is always down |
| A retryable error | Clients would repeat it until their time ran out, and then report only that |

**Cost.** The order also fails for an absent node that dropped the rows long ago, or that is unhealthy for another reason.

**Tests.** `confining_an_object_fails_until_a_node_that_had_its_data_is_back` failed before the fix, on real nodes. `a_member_that_is_away_with_the_rows_is_among_those_that_an_order_must_ask` shows that the right nodes are named.

## Spares and former members were not asked

A model tester showed on real nodes that this missed a spare that stood in (8 of 8 orders succeeded), and a member that a new site had displaced (6 of 8). Another showed that it missed the target of a move that was given up. It also missed the registrar that took the first write.

Nothing records who has held a shard, so the order now asks every node outside its sites, which is the option that was first rejected. A false success is worse than a false alarm: the object is confined either way, and the answer names the nodes.

| Option, by reasoning | Against it |
|---|---|
| Also ask the nearest few spares | Repair can go further, and an object remembers only its last 16 moves |
| Each shard stores its past members | It is exact, but knows nothing of the time under 0.3.0, or of moves that were given up. The order would also need every former shard to serve |

**Cost.** While any node outside the sites is away or behind, an order that confines an object with data gets 409, even a repeat for one that never left. In a very large cluster that may be most of the time. An id with no data is not affected.

**What is left.** Removed rows stay in the files of the log and the store until those are overwritten, and on the disk of a removed node. No fix was tried.
Every former holder would have to take a checkpoint, rewrite each table that has a dead row, and zero the unused parts of segments that are being written.

**Tests.** `a_confinement_asks_an_absent_spare_that_has_the_rows`, which was expected to fail before, and `a_confinement_asks_the_registrar_that_took_the_first_write`.
`known_bug_no_file_outside_a_confinement_has_the_objects_old_bytes` shows what is left.

**Since then.** What this left open is [closed](../doubts.md).
