# After a deploy, a route's repeat got `key_reused`

A model tester of the clients found it, in Rust and TypeScript apps.

**How it showed.** A build added an optional argument to a method that a route calls under a key. The same request then got 422, and its handler heard `not_applied`, though the purchase stood.

**Cause.** A handler's call names every argument, so the new build sent `{"seat":7,"note":null}` for `{"seat":7}`. The key's fingerprint told those apart.

| Option | Verdict |
|---|---|
| Leave nulls out of a handler's call | A repeat would then differ from what 0.3.0 stored |
| Compare no arguments for a route's key | A key that is reused for another seat would get the first seat's answer |
| Count no null member, at any depth | In a map or in plain JSON, a null entry is data |
| **Count no null argument** | Built. Only a TypeScript argument that is optional and also has a default means something else if it is absent. A key that is wrongly reused for those two calls gets the first answer |

**Fix.** That, from wire 7 on. A build can still change a call in other ways, as by a new member inside an argument. That is another call, so it is refused, but its handler now hears `unknown`.

**Cost.** Two more small hashes for each argument of a keyed write.

**Tests.** `a_call_is_repeated_by_a_build_that_has_more_or_fewer_optional_arguments` and `a_handler_whose_key_is_spent_is_not_told_that_nothing_was_applied`.
