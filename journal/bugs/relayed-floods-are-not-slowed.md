# A flood of messages from one object, or by way of one, is not slowed

Models listed both as what was left of [slowing senders](messages-starve-calls.md).

**How it showed.** Requests that sent a hall twice what it could handle were all accepted, and their messages came ever later.

**Cause.** A receiver judges by its own queue. One sender has one batch under way, so the backlog was at the sender. And a handler of messages is never refused, so a relay told nobody.

**A fix that we undid.** A sender times its batches, and refuses requests that would add to a wait of over 4 s. A relay tells its senders' shards of half of that pause, so a ring of objects cannot keep one going.
Only two batches in a row count that were full, or far slower than their distance explains. So neither a far receiver nor an outage gets a request refused.

**What failed.** With 1.5 s for a slow batch, the relay learned of the flood after 10 s, and its story missed its limit. It is now 1 s, and more for a far receiver.

**Why it was undone.** A model tester found that it refused the wrong callers. Beside a queue of 3 s that others had made, a light sender lost 30 to 50% of its calls, since the wait counted as its own cost. After a link had flapped, all calls through a relay got 429 for 5 s.
It also missed floods whose batches took under a second, since a loop had already taken the mark of a full batch.

**Tests.** The last two stories of `message_floods.rs`, which are expected failures.
