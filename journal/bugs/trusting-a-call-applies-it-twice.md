# A repeat applied twice once a deploy had made its call trusted

A model tester of the gateways found it.

**How it showed.** One key sold two seats.

**Cause.** A trusted call's key is filed under another name than a plain one's.

**Fix.** The owner looks under both. A record of another call under the other name is passed over, unless it is of the same request and other code. [routes-like-calls](../routes-like-calls.md) has the options.

**Cost.** One more lookup for a route's new keyed write. From trusted to plain it needs wire version 9, since only then can an owner tell a route's plain call from a direct one.

**Tests.** `a_repeat_gets_its_first_answer_though_a_deploy_has_changed_the_calls_rights`.
