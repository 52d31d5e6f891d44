# `roost remove` drained the node that had taken the address

Covers `operator/remove-drains-replacement`. Found by the model tester of the operator's tools.

**How it showed.** After `declare-lost`, replacements at the same addresses and `remove`, the replacements were `draining` until they restarted.

**Cause.** The command drained whoever answered at a fenced node's address.

**Fix.** `remove` does not call a fenced node, and `drain` refuses one. Requests that survey, drain, stop, fence or renew one node name it, as `?node=ID`, and any other node answers 409 `other_node`.
That also covers a command whose configuration is out of date. The last release ignores the query.

**Test.** `removing_a_fenced_node_leaves_alone_the_one_that_has_its_address_now`. Nothing else was tried, and it costs nothing.
