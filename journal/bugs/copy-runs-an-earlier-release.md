# A node that lacked a deploy answered from its copies with the earlier release

No release has it.

**How it showed.** A node that had just restarted gave a watch the new release's answer, from the owner, and then the old one's, from its copy. Snapshot reads there also went by the old release's rights.

**Cause.** Only owners heeded the deploy number. A proof said that a copy's rows were fresh, and nothing of its code.

**Fix.** Each node keeps the highest number that it has heard of, from the shards that it leads and from every message that feeds or proves a copy. Below that it runs no deployed class on a copy.
A watch also takes an owner's answer only under its own node's number, since the node's release judged the right to it. So it stalls, and its client goes elsewhere.

| Option | Against it |
|---|---|
| A number in each copy and each proof | Four messages and the store's proofs need a second form, and a member's rows need a second lookup for each read. |
| A node that is behind takes no proof | A member's proof covers compiled-in classes too, so one release that cannot load would cost them their copies. |
| Go by the node's own ledger | A node that has just restarted has an old one. |
| Let a user's watch be judged by the owner | Watchers of one answer share one poll. |

**Cost.** One or two bytes in each such message, once an app is deployed. From when a node hears of a deploy until it has switched, its snapshot reads of deployed classes go to their owners. Not measured.

**Tests.** `no_copy_on_a_node_that_lacks_a_deploy_answers_with_the_earlier_code` and `a_watch_on_a_node_that_lacks_a_deploy_is_stalled_until_the_node_has_it`. Both fail with the planted bug `OutdatedCopyCode`.
