# A slow method's turns queue with no deadline, so it serves nobody

**Open.** Covers `stress/slow-method-backlog`, found by the model tester of stress.

**How it showed.** For 15 s, 400 calls a second each asked another hall for 20,000 seats. Only 241 were answered, and an unrelated hall got 503 for 12 s after
the load.

**Cause.** `Aside::waiting` in the node has no bound or age. It is cleared only when no turn has begun for 2 s. So turns whose callers have gone still run,
ahead of all live ones.

**A fix.** Drop a request's turn once its deadline has passed, and refuse early. Never drop a message, and [do not skip timers](skipped-timer-is-passed.md).

**Test.** `known_bug_a_slow_method_serves_again_within_five_seconds_of_its_loads_end`, on real processes. It holds if all the calls go to one object.
