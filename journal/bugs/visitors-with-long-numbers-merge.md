# Visitors whose arguments differed only past a double's digits counted as one

Read by a model tester of apps, and then shown in a `World`.

**How it showed.** Two visitors with neighbouring `u128` badges joined, and the method ran once.

**Cause.** A visitor is named by its arguments, which passed through a `serde_json::Value`.

**Fix.** If that changes their meaning, the name also has their exact fingerprint. Other names stay, since they are stored.

**Cost.** By reasoning, such a visitor who connects both before and after its owner is upgraded counts twice until the first connection ends.

**Test.** `visitors_whose_arguments_differ_only_in_a_late_digit_are_two`, which failed without the fix.
