# Messages always go first, and starve an object's calls

Covers `core/messages-starve-calls`. Found by the model tester of the core.

**How it showed.** One caller writes to many small objects, each of which sends one message to the same object: 620 a second for a handler of 2 ms, or 1.3 times what it can do. All 9,300 writes got 200, and another gateway's reads got 429 for 74 of 75, in 2 runs of 2. With the same work as direct writes, the reader got 75 of 75 and the greedy caller the refusals.

**Cause.** `step` in `turns.rs` ran every due task before any call, and a received message is a due task. So messages had the timers' priority.

**Fix.** The time that messages and callbacks take while calls wait is owed to the calls (`object/call_share.rs`). A call that has waited 20 ms spends it, and passes them. It passes no due timer and no expiry, and a delete passes nothing.
No caller could rely on a message being handled before a call, since it might still have been on its way.

**Cost.** Beside a flood of calls, messages get half of their object's time, where they had all. Not measured.

**Still open.** Nothing slows the senders, so the queue of messages grows for as long as the flood lasts, and each message waits for all of it. The only brake is one batch for each pair of objects.
By reasoning, a late acknowledgement slows no sender that sends once. A shard could instead stop answering for a receiver with a long queue, but requests would be refused only once 64 MiB waited, and its acknowledgements would be held up too. That was not built.

**Tests.** `stories/message_floods.rs`. `known_bug_an_object_with_more_messages_than_it_can_handle_slows_their_senders` shows what is left.
