# One caller's large bodies fill a shard's queue, and other objects' calls are refused

**Open.** Covers `objects/greedy-large-bodies`, found by the model tester of objects.

**How it showed.** One caller kept 24 writes of 1.9 MB in flight to one register, and 37 to 46% of others' reads in that shard got 429.

**Cause.** The input gate's budget is in bytes, but its shares go by the number of requests. An object with fewer than 16 waiting may use all 16 MiB. The node's
own shares of memory do not prevent it, since a server's is 128 MiB.

**A fix.** Share by bytes. `hold_early` has the same rule, and the gateway's 64 MiB has no shares at all.

**Test.** `known_bug_one_callers_large_bodies_get_no_other_objects_calls_refused`. It holds with as many bytes in writes of 100 KB.
