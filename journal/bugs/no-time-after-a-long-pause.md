# A node that was replaced during a pause has no time for a moment

**Open.** Nothing is lost. The refusal is 503 with `not_applied`, and may be retried.

**Who found it.** A checker that records clients under faults, in one of twenty runs at `08471bf6`.

**How it shows.** A node with a sibling in its site was paused for 16 s, and its shards replaced it. From 1.2 to 1.9 s after it resumed, it refused six stamped writes with no key: "this node has yet to find the time".
The checker holds that a node which is well gives no 503 for objects that are well.

**Cause.** Not traced. It had just left its shards, and [a node in no shard](retired-gateway-refuses-after-a-jump.md) has no fellows to take the time from, so that is the first place to look.
