# One hung disk made commands that change the configuration fail

Found by a model tester of disks, with one node's folder on a frozen file system.

**How it showed.** `roost tenant set` failed after 30 s whenever it happened to call that node, and so did the node's removal. With the node killed, all succeeded.

**Cause.** The node waited with no deadline for `charter.json` to be written. It still answered the client's probes, so the client tried no other.

**The fix.** Every call of the ledger that needs that file gets 503 after 5 s, and the client goes on to the next node. Its outcome is `unknown`, since the change may have been recorded. Repeating a change is harmless.

**Cost.** A command still loses 5 s each time that it picks that node.

**Test.** `a_node_that_cannot_save_its_configuration_sends_commands_elsewhere`.
