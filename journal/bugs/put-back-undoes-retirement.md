# Putting one object back undid a method's retirement for its whole class

Found by a model tester of the operator's tools.

**How it showed.** After `roost restore` of one wallet, older clients' calls of other wallets got 503 `old_build`.

**Cause.** The backup's shapes of the class went into the cluster's record, with the old arguments of its methods.

**Fix.** Methods are left out unless timers come back, since nothing else in the object holds their arguments.

**What stays.** With `--timers then` and any timer, every method's shape comes back, and `roost status` says what to retire again. The command cannot yet read which methods the timers call.

**Test.** `a_method_stays_retired_when_an_object_gets_its_data_from_before`.
