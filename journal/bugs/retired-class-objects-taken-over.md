# An app took over the objects of a retired compiled-in class

Found by the model tester of releases, which also saw the slip below.

**How it showed.** After `roost retire cart`, a deployer's own `cart` was admitted with no check, and ran on Larkspur's rows. And `roost retire seatmap --tenant acme` retired the compiled-in class for every tenant.

**Cause.** The question "is this name compiled in?" went to a function that hides retired classes, though their objects stay.

**Fix.** It counts them, as a change is proposed. The rule that a trial raises no schema counts them too. Once wire version 7 is in force, a build's retired class no longer passes for a new one. Those two have no test.

`roost retire --tenant` refuses a name that the tenant's app lacks. The one exception is the documented way to reach a compiled-in name that the app of `default` has too.

**Test.** `a_compiled_in_class_is_retired_only_on_purpose_and_then_keeps_its_objects`, which fails on 0.3.0.
