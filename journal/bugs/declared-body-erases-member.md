# A route whose body's type kept a trial's member erased it

Found by the model tester of the fixes to deploys.

**How it showed.** A trial added `paid` to tickets. A live route took its body as `t.record(t.int())`, or as an object that lists `paid`, and passed it to a trial object. It answered 200, and the stored value was gone. 0.3.0 answers 503.

**Cause.** [An earlier fix](trial-stops-unrelated-routes.md) excused each member that the body's type reads. The argument's type then trimmed it. Results had the same gap.

**Fix.** A record says nothing of what its members are, so it counts as untyped. For a listed member, the guard compares the arguments as given with those that are sent, and bars writes if it was trimmed.

**Not done.** Treating a listed member as untyped too is less code, but would stop a route that has its own member of that name and never passes it on.

**Cost.** Arguments are read twice, but only where the request has met such a name and the method has gained it. Not timed.

**Test.** "a route that lacks a member does not trim it from a value whose own type kept it", and the same for an argument. Both failed before the fix.
