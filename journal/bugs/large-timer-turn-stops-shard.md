# On a narrow link, a timer's large turn deposed leader after leader

Found by a model tester of the record, on real processes behind a proxy that limits speed.

**How it showed.** With each link at 20 Mbit/s, a timer that writes 3.5 MB had not taken effect after 64 s, and leaders had stepped down 416 times. The same bytes in turns of 100 KB took 3 s.

**Cause.** An entry was one frame, and heartbeats pass only between frames. So it cost its node every lease. The next leader lacked the entry, found the timer due, and did the same.

**The fix.** From wire version 7 on, a large frame crosses in parts of 64 KiB. A link's socket holds at most 128 KiB unsent, by `TCP_NOTSENT_LOWAT`, or the parts would only queue in the kernel.
A large frame has a chunk of the queue to itself, so it can begin again on a new connection without repeating another message.

| The tester's script, one run each | Before | Now |
|---|---|---|
| Each link 20 Mbit/s, 3.5 MB | Not after 64 s | 2.7 s, no step-down |
| Each node 100 Mbit/s, 4 MB | 17 to 26 s | 3.2 s, no step-down |
| Each node 200 Mbit/s, a reply of 7.8 MB | Not after 40 s | 13 s, 7 step-downs |
| Each link 50 Mbit/s, the same | Not after 40 s | 8 s, 10 step-downs |

No other object was out for 5 s. We did not trace the remaining step-downs, which were on a busy machine. Other shards' entries still wait behind the large one, and a busy shard's short promise can end behind half a MiB on such links.

**Cost,** not measured. A large frame is copied twice more at its sender and once at its receiver, and leaves at 256 KiB in each of the driver's rounds, as it was already read.

**Tests.** `a_heartbeat_passes_large_frames_that_are_under_way` and the test after it cover the real queues. `stories/narrow_links.rs` shows that the core keeps its leases once heartbeats pass, for which `Sim::narrow_links` had to change its model too. Only the tester's script covers the socket's option.

**Before `finish-upgrade`** an entry still crosses whole, since 0.3.0 can read no parts: `known_bug_nor_does_it_before_finish_upgrade`.

**Large replies.** In the simulator, 7.4 MB of rows and reply cost no election at 20, 50 or 200 Mbit/s. They do if heartbeats also wait 300 ms in buffers beyond the node, as `known_bug_nor_does_one_that_fills_the_networks_buffers` shows.
That the tester's proxy held so much is a guess, since its script was not kept. Left to try is to ask for long promises just before a large frame leaves.
