# After a deploy, a route's repeat got `key_reused`

A model tester of the clients found it, in Rust and TypeScript apps.

**How it showed.** A build added an optional argument to a method that a route calls under a key. The same request then got 422, and its handler heard `not_applied`, though the purchase stood.

**Cause.** A handler's call names every argument, so the new build sent `{"seat":7,"note":null}` for `{"seat":7}`. The key's fingerprint told those apart.

| Option | Verdict |
|---|---|
| Leave nulls out of a handler's call | A repeat would then differ from what 0.3.0 stored |
| Compare no arguments for a route's key | A key that is reused for another seat would get the first seat's answer |
| Count no null member, at any depth | In a map or in plain JSON, a null entry is data |
| Count no null argument | Built and undone. We thought that a method could not tell one from an absent one. A model tester showed eight pairs of calls that differ so, each of which got the other's answer. And a new argument with a default was still refused |
| Compare the client's request in place of the handler's call | A handler whose arguments depend on state would take the first answer to be about its new ones |
| The same request, other code, and one call's values, at any depth, all among the other's | Built and narrowed. A model tester added a seat to a basket, which was a record, and the repeat confirmed a seat that was never sold. Calls of over 256 values were also left out |
| The same, for whole arguments | Built: see [routes-like-calls](../routes-like-calls.md) |

**Fix.** From wire version 9 on, such a repeat gets its first answer. If a value differs, the handler gets `key_reused` and hears `unknown`, so it undoes no sale.

**Cost.** A handler that truly reuses a key is no longer told that its call was not applied.

**Tests.** `a_repeat_gets_its_first_answer_though_a_deploy_has_added_or_removed_an_argument`, `known_bug_a_repeat_gets_its_first_answer_though_a_deploy_has_changed_a_value` and `a_handler_whose_key_is_spent_is_not_told_that_nothing_was_applied`.
