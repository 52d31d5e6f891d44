# An object that arrived before its code never expired

Found by the model tester of metros. Another model tester met it by importing a class before its app was deployed.

**How it showed.** While a site was added, 6 to 20 of about 170 objects with `expireAfter(5000)` were never deleted.

**Cause.** An object leaves its alarm behind when it moves, and the target sets a new one from the class's span. A target that had not loaded the class set none, and nothing looked at the object again.
A target that was one deploy behind went by the older release's span, which might be none.

**Fix.** Without the class, the alarm goes by the span that the object's last write recorded. A deployed object never has less than that. The alarm is spent only once the class is loaded, which may then put it off.

**Not done.** An alarm for "now" on every object that arrives without its class is simpler. But the imported objects of a retired class would then all ring at every deploy and failover, ahead of real timers.
Keeping a new node out of service until it has every release would not cover a node that missed a deploy.

**Cost.** One more row is read to wake an object whose class is not loaded.

**Test.** `an_object_that_arrives_before_its_code_still_expires`, which failed before the fix.
