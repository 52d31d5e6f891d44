# `roost remove` succeeded while a whole metro still took the node's certificate

**Found by** a model's reading of [an earlier fix](commands-hide-what-is-exposed.md). An existing test on real nodes even expected that success.

**Cause.** A fence is told only to the nodes that answer, and the command did not look at the rest. It spoke of the certificate in just one of its failures, and not when the ledger was out of reach.

**Fix.** It asks every node at the end, and names those that have not heard. It fails if they are three or more, since a quorum can serve with no word from the others. Every earlier failure says that the certificate stays good.
`roost declare-lost` names such nodes too.

| Option, by reasoning | Against it |
|---|---|
| Fail for any absent node, as `key remove` does | The first of two dead nodes could never be removed with success |
| Have `declare-lost` fail too | It is for outages, in which some node is nearly always away |
| Refuse a dead node's certificate, but let shards go on waiting for it | It could bring them its copy only with that certificate |

**Cost.** One more call of each node, which waits for those that hang. A script that removes a node beside a lost metro now sees a failure.

**What is left.** One or two nodes that are cut off together with the removed one accept it until they meet another. A dead node is not fenced while any shard is stopped, since it may have that shard's last copy.

**Tests.** `a_removal_does_not_wait_for_the_shards_of_a_metro_that_is_down` and `a_nodes_removal_that_cannot_be_recorded_says_that_its_certificate_stays_good`.
`known_bug_a_lost_metros_shard_does_not_hold_up_the_fence_of_a_dead_node_elsewhere` shows the last point.

## A second model's verdict

**It holds for the fence, and not for the certificate.** No node in reach can know whether a stopped shard took the dead node as a member.
But the third option's objection fails: an operator who gets the disk back could give that node a new certificate. Nodes would have to refuse one key where they now refuse a name, which needs a new record in the configuration. This is by reasoning, and it was not built.
