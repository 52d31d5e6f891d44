# A removed key still wrote

Covers `operator/revoked-key-stale-node` and `member-leads/revoked-key-restored-node`, and the lead about removing a key while a region is cut off.
Found by the model testers of the operator's tools and of membership.

**How it showed.** `roost key remove` exited 0 while one node was paused. That node then applied a write with the old token. So did a node whose folder was put back
from before the removal, for the calls that reached it before its first link.

**Cause.** A token is checked once, against the gateway's own configuration, and three things could make that old.

| What was old | Fix |
|---|---|
| A node had not heard. The command dropped the list of those that it had not reached. | `key remove`, `tenant remove` and the last step of `certs renew` fail until every node that is not fenced has heard. They can be run again. |
| A node had heard, and came back with an old disk. | A node that starts admits no token until it has all that two peers had, or has read the ledger. Two peers, since one more disk may be old. |
| The check itself. Looking for the same mistake found it: a body may take 30 s to arrive, and an edge handler may run for 30 s more. | The key is checked again after the body, and at each call that a handler makes. The command then waits 6 s for calls in flight, and asks every node once more. |

| Also considered | Why not |
|---|---|
| Requests carry the gateway's version, and owners refuse old ones | It changes every request on the wire, so it would wait for `finish-upgrade`. It guards neither snapshot reads nor admin calls, and the owner may be the old node. |
| A node that starts reads the ledger first | A region's outage would then shut every node that restarts elsewhere. It stays as the way out for a node with no shards, which may meet no peer. |
| Count the calls in flight under each configuration | The count falls when a client hangs up, while its request goes on. The gateway's deadline covers those too. |

At first a node that had yet to hear also held up `/healthz` and `/metrics` if the request brought a token. The test of the next release caught that.

**Tests.** `a_removal_fails_until_every_node_has_heard_of_it`, `a_node_that_starts_with_an_old_configuration_admits_no_token_of_a_removed_key` and
`a_write_whose_body_arrives_after_its_key_was_removed_is_refused`. The first script now stops at the command's refusal. A copy that expects the refusal, runs the
command again and only then pauses the node, holds.

**What is left.** A write that was admitted before the removal and answered `unknown` may still commit, like any such write. A node of d031bd6 checks nothing twice.

**Cost.** A removal takes 6 s, and needs every node up or fenced to succeed. A node that starts with fewer than two peers in reach answers tokens with 503 after a second.
A model tester of the fix showed that this also stops `declare-lost --force` when only two of five nodes return (`declare-lost-uninformed`). That stays: no shard could recover there, and an exception for
admins would let a removed admin key fence nodes. Take two nodes that restart alone, once with current disks and once with disks from before the key was removed. They see the same in both runs, so they
must refuse in both.
`known_bug_two_nodes_that_restart_alone_take_a_forced_fence` shows it.

## A second model's verdict

On the forced fence: **it holds.** I tried letting the authority's key stand in for a token, but an old disk can trust a replaced authority just as well. And two nodes could recover no shard with the fence.
