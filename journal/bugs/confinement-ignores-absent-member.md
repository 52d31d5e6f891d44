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

**What is left.** Removed rows stay in the files of the log and the store until those are overwritten, and on the disk of a removed node.
A model tester showed on real nodes that an absent holder is not asked unless it is a usual member by today's map. That misses a spare that stood in (8 of 8 orders succeeded), and a member that a new site has displaced (6 of 8).
`known_bug_a_confinement_asks_an_absent_spare_that_has_the_rows` shows the first. No fix was tried: a shard would have to store its past members until each has dropped its copy. By reasoning, a shard from before the object's last 16 moves is not asked either.

**Tests.** `confining_an_object_fails_until_a_node_that_had_its_data_is_back` failed before the fix, on real nodes. `a_member_that_is_away_with_the_rows_is_among_those_that_an_order_must_ask` shows that the right nodes are named.
