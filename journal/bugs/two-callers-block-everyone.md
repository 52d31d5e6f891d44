# Two callers whose calls crashed shut a handler for everyone

**Partly fixed.** Found by a model tester of [the fix for one caller](two-crashes-block-everyone.md).

**How it showed.** A visitor with no token sent a route one aborting request from each of two addresses. Every other visitor then got 500 `blocked`. By the same rule, so did users, servers and timers.

**Cause.** Each caller's first crash counted against all work, and two were enough.

**Fix.** A caller's digest says what kind of caller it is. Visitors' crashes count only against visitors, and users' only against users. The first six of either are excused, unless their crash restarts a node at once.
Six is judgement, and was not measured. A crash blocks only its own build, so no other release reads these digests.

**Why the rest stays.** Take two runs in which the same strangers have crashed a handler. In one the next stranger is honest, and in the other it is one more address of the same visitor. The node must treat both alike before it runs the handler.
If it always runs it, that visitor restarts nodes for ever, for every tenant. If it ever refuses, it refuses the honest one. Only handlers in a process of their own would end that, and deployed apps have their sandbox.

| Option, by reasoning | Against it |
|---|---|
| Let through callers who have been served before | A visitor can make a sound call from each address first |
| Let the block lapse | A bug that every caller meets would restart nodes at each lapse |
| Excuse bad addresses too | Five unlucky users would restart all of a shard's members within seconds |

**Cost.** A handler that aborts for every caller now does so for eight users and eight visitors before it is blocked, not for two callers. Each crash takes a thread until its node has restarted in turn.

**Tests.** `a_visitor_with_two_addresses_shuts_no_route_for_others` was expected to fail before. `a_crowds_crashes_block_no_caller_of_another_kind_and_no_timer` and `a_few_users_block_no_other_unless_they_restart_nodes_at_once` check the rule.
`known_bug_a_visitor_with_eight_addresses_blocks_no_other` shows what is left.
