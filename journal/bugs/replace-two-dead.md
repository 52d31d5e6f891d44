**Open.** A new node cannot join while one of its founders is dead.

Covers `operator/replace-two-dead`. Found by the model tester of the operator's tools.

**How it shows.** Both replacements ran and stayed `joining`. `remove` said that fewer than five sites would be left, and `status` gave no cause. The way out is `declare-lost`. The script still showed it after [fences were checked](../fences.md).

**Cause.** A new node's shards get five founders when it is added, a dead one as a last resort, and founding needs every founder that is not declared lost.

**A fix.** A change in the ledger, ordered against `Enlist`, could void those empty shards and issue new ones with running founders, joining nodes included. Founding by a majority is unsafe: a disk cannot tell "never founded" from "lost", so two histories could arise.

**Test.** `known_bug_replacements_join_while_two_of_five_sites_are_dead`, in the simulator's stories.
