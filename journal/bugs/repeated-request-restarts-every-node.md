# A request that crashed its gateway restarted every node at which it was repeated

**Found by** a model tester of [crashing handlers](../crashing-handlers.md).

**How it showed.** A route used a bad address. The client saw its connection close, tried the next gateway at once, and restarted that one too.

**Cause.** After a bad address or `exit`, a node restarts at once, and the fresh process tells its neighbours. The restart closed the client's connection first, so the client outran the news.

**Fix.** The signal handler copies that one connection to a descriptor which outlives `exec`. The fresh process closes it once it has told its neighbours.

**Option not taken.** The node could tell its peers before it restarts, as after an abort. But its memory may be damaged, and its core would go on voting meanwhile.

**Cost.** That client learns of the failure later, by the start of a process and at most 0.5 s more.

**What is left.** A client that sends the request to several gateways at once, or gives up on the first within that time, still restarts each. So can one whose next gateway is no neighbour and has yet to hear.
No news can come before the crash: only handlers in a process of their own would end that. A crash on a thread that the app started names no connection, so this does not cover it.

**Test.** `a_client_that_tries_each_gateway_with_a_bad_address_restarts_only_the_first`, which failed before the fix.
`known_bug_a_bad_address_that_reaches_three_gateways_at_once_does_not_restart_them_all` shows what is left.
