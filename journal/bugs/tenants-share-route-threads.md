# Two tenants' routes of one name shared their threads

**Found by** a model tester of the code's assumptions.

**How it showed.** One tenant's `POST /login` got 400 slow requests. Another's, which did nothing, then took 3.7 s.

**Cause.** Pools of threads were kept by a handler's name, which was right when a node had one app. Effects' pools were too.

**Fix.** A pool cannot be had without naming a tenant. Namesakes still share the runtime that has their sockets and timers, since the number of those is limited and a sandboxed handler spawns nothing there.

**Cost.** Up to 16 threads for each handler of each tenant, where all had 16.

**Test.** `a_tenant_whose_threads_all_block_holds_up_no_namesake_of_another`.
