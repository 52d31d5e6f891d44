# One hung read barred that read of its object, even after a repair

Covers `fix-queues4/repaired-object-stays-unreadable`, found by the model tester of the fixes to queues. [The fix for hung turns](k29-hung-turn-holds-object.md) caused it.

**How it showed.** Bad data made one call of `view()` hang, and a write repaired the data. From 8 s after the hang began, `view()` answered 503 to everyone.

**Cause.** While an abandoned call ran, any with the same object and arguments was refused, as sure to hang too. But a turn also depends on its data and its caller.

**Fix.** The object's version and the caller must match too. With that alone, a call that always hangs on a busy object would take all 16 of its method's threads,
and stop the method for every object. So once eight with the same object and arguments hang, the old rule holds. In the last release four hung reads stop the
whole method, and one hung write its object, so this is never worse.

**Test.** `a_read_that_hangs_runs_again_once_its_object_is_repaired`, on real processes. No test reaches the limit of eight.

**Cost.** A call that always hangs can take eight threads, not one. If it writes, it holds its object for 8 s each time. After eight, a repair does not bring that
call back on that node until it restarts.
