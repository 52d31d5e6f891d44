# `declare-lost` counted by members that had been replaced

Covers `member-leads/declare-lost-stale-view`. Found by the model tester of membership leads.

**How it showed.** With none of a shard's members answering, the command fenced three of them without `--force`.

**Cause.** It took the founders for the members, or else the best answer however stale.

**Fix.** Three voters of every five must answer for themselves. [The check](../fences.md) has the options and the cost. The same rule closes the lead about two sides of a partition: only one side has three.

**Wrong guess.** That three answers always show the latest voters. One old disk among them is enough to hide a change, so the check also counts the cluster's silent nodes.

**Tests.** `declare_lost_refuses_until_three_members_of_every_shard_answer`, and those of `fence_check`.
