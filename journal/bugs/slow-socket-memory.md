# A slow WebSocket reader took gigabytes

Covers `stress/slow-socket-memory`, found by the model tester of stress.

**How it showed.** Four sockets each asked for 1,000 values of 1 MiB, and read two a second. A node of d031bd6 went from 161 to 1,597 MiB. It now goes from 174 to 420 MiB, on a dev cluster, where the one caller has all 256 MiB.

**Cause.** An answer was counted when its call was polled, and nothing polled the calls while a write to the client waited.

**Fix.** Calls are polled during every write, so an answer is counted against [its caller](../memory-shares.md), or refused, as it is made. A small answer keeps its place among the node's calls until it is written.

**The same mistake elsewhere.** tungstenite's two buffers grow to the largest message and never shrink: 150 idle sockets that had each sent 2 MiB kept 314 MiB. Large answers now go out in fragments, as updates did.
After a large message the node replaces the library's state, having handed it no byte of the next one.

**Wrong guesses.** The first meter counted the bytes since the last message, without reading frames. That cannot tell whether the library still holds bytes, so it could not replace it. To keep the buffer charged
instead would let a thousand idle users fill their tenant's share. The script's control has three of four reads refused, which looked like a new fault. d031bd6 refuses as many (3,016 of 4,000).

**Tests.** `answers_that_wait_for_a_slow_websocket_count_against_its_caller`, `a_websocket_keeps_no_memory_of_a_large_message_and_loses_none_that_follow` and
`a_caller_who_leaves_the_answers_to_writes_unread_is_refused_before_the_next_applies`. Each failed before the fix.

**Cost.** Each frame's header is parsed twice, and each message of over 64 KiB is followed by a ping. Neither was measured. Answers are still not counted inside the core, while they wait at the output gate.
