# One user's calls that hung shut a method for everyone on a node

**Found by** a model's reading of [the rules for hung turns](k29-hung-turn-holds-object.md).

**How it showed.** A user sent calls that never return to sixteen objects. The method then had no thread for anyone.

**Cause.** Lost threads were limited for each call, and not for each caller.

**Fix.** A user who has lost four of a method's threads gets no more on that node until one returns. A server calls for many people, so it has no such limit.

**Cost.** That user's sound calls of the method fail there too, also if the four were only slower than 8 s and have yet to end.

**What is left.** Several users, a server, a route's trusted calls or timers can still lose all sixteen. Only a restart frees a thread. A node that restarted by itself would let a hanging request restart node after node, and would end timers that are only slow.

**Tests.** `one_users_calls_that_hang_leave_the_method_threads_for_others`, and `known_bug_a_method_runs_though_sixteen_of_its_turns_never_return`.
