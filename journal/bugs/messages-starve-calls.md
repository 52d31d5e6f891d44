**Open.** Messages are never shed and always go first.

Covers `core/messages-starve-calls`. Found by the model tester of the core.

**How it shows.** One caller writes to many small objects, each of which sends one message to the same object: 620 a second for a handler of 2 ms, or 1.3 times what it can do. All 9,300 writes got 200, and another gateway's reads got 429 for 74 of 75, in 2 runs of 2. With the same work as direct writes, the reader got 75 of 75 and the greedy caller the refusals.

**Cause.** `step` in `turns.rs` runs every due task before any call, and a received message is a due task. So messages have the timers' priority and are no flow of the fair queue. The only brake is one batch for each pair of objects, and no backlog counts an object's inbound tasks.

**A fix.** Make messages a flow, and acknowledge a batch only when there is room, so that the pressure reaches a client. Due timers must still go first, and two full objects must not wait for each other.

**Test.** `known_bug_one_callers_messages_get_no_other_callers_reads_refused`, in the simulator's stories.
