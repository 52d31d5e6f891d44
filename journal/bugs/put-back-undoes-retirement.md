# Putting one object back undid a method's retirement for its whole class

Found by a model tester of the operator's tools.

**How it showed.** After `roost restore` of one wallet, older clients' calls of other wallets got 503 `old_build`.

**Cause.** The backup's shapes of the class went into the cluster's record, with the old arguments of its methods.

**Fix.** A method is left out unless a timer that comes back calls it, since nothing else in the object holds their arguments.

**A partial fix.** At first, any timer brought every method's shape back.

**Test.** `a_method_stays_retired_when_an_object_gets_its_data_from_before` and `a_timer_that_is_put_back_leaves_other_methods_retired`.
