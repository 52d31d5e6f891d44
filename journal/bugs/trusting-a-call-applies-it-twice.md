# A repeat applied twice once a deploy had made its call trusted

A model tester of the gateways found it.

**How it showed.** One key sold two seats.

**Cause.** A trusted call's key is filed under another name than a plain one's.

**Fix.** The owner looks under both. A record under the other name counts only if it is of the same request and other code. [routes-like-calls](../routes-like-calls.md) has the options.

**Wrong at first.** Any record of an equal call counted, which needed no new wire version. Another model tester then had a route buy one seat as its user and one as the shop, under one key. It confirmed two and sold one.

**Cost.** One more lookup for a route's new keyed write. It needs wire version 9, since only then can an owner tell a route's plain call from a direct one.

**Tests.** `a_trusted_call_is_no_repeat_of_its_users_own` and `a_repeat_gets_its_first_answer_though_a_deploy_has_changed_the_calls_rights`.
