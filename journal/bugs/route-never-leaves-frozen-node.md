# Behind a balancer, a route's request waits for a frozen node

A model tester of the gateways found it. It is mended in part.

**How it showed.** nginx stood before four nodes, and one froze. Six of twelve requests by `roost.fetch` waited for all their 45 s. Direct calls succeeded within 12 s.

**Cause.** A handler may take 30 s, so an attempt had no limit. Only a probe could end it, and a balancer sends probes to other nodes.

**Fix.** Both clients end an attempt after 32 s, and try again. With the default 30 s for a whole request, that comes too late.

| Option | Against it |
|---|---|
| A second copy after 6 s, and the first answer wins | Every slow handler would run twice at once, on a healthy cluster. A bank with no keys charges twice. One with keys may refuse the second copy while the first is under way, and that refusal would be the answer |
| A node says early that it is at work, with a 102 or a 103 | `fetch` shows neither, and proxies drop them |

A balancer that checks `/readyz` sends a frozen node no new requests.

**Tests.** `a_request_is_sent_again_once_no_node_could_still_answer_it`, its like in the TypeScript client, and `known_bug_a_request_leaves_a_frozen_node_behind_a_balancer_as_soon_as_a_call_would`.
