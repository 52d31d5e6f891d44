# During a deploy, an empty object ran the compiled-in class of its name

Found by the model tester of purchases.

**How it showed.** An app had its own `cart`. During any tenant's deploy, a call of an empty cart ran Larkspur's `add`, got 200, and left a cart that did not exist. 16 writes were lost in 68 deploys.

**Cause.** A shard can hear of a deploy before its node has loaded it. The instance was then held back by setting its release and its class's schema to `None`. But no release also means compiled in, and an empty object's
schema of `None` is not above `None`. So it could run, and the driver chose the compiled-in class.

**Fix.** An instance has an `ObjectCode`: held back, compiled in or deployed. Nothing can run while it is held back, and a turn asserts that. Reading each use of the old fields gave three more changes, which have no test of their own:

- A held-back object went by the nodes' agreement on the compiled-in class's span. It now has no span until its class is here.
- A restore of a held-back object got the final refusal `newer_schema`. It now gets the retryable `old_build`.
- Its waiting work was listed as having "a newer schema". It now says that the class has yet to be loaded.

**Cost.** Calls and messages for empty objects wait for the deploy, as those of other objects already did.

**Tests.** `a_call_of_an_empty_object_never_runs_the_compiled_in_class_of_its_name` and `a_message_for_an_empty_object_waits_for_the_deployed_class`. Both failed before the fix.
