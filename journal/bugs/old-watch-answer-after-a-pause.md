# A node that resumed from a pause gave a new watch an old answer

Found by a model that read the code, and then stopped a real node for 8 s while its watched object changed.

**How it showed.** Watches that were opened just before the node resumed began with the 8 s old answer, and most got the heartbeat `current`. About 10 ms later they stalled.
It happened to all 10 streams. Release 0.2.0 sent that heartbeat to streams that were open already, but gave new ones no old answer.

**Cause.** Only the core stalled a watch, by way of the driver and the watches' thread, and client threads ran first. The guard counted its own ticks, on purpose, so it saw no pause.
The simulator has no client threads or feeds, and the outside checker did not judge the age of a watch's first answer. It does now.

**Fix.** The watches' thread publishes the time of the last round that it has acted on. Each watcher compares that with the clock before it is shown anything, and so does the guard.
One rule now covers a hung driver, a hung watches' thread and a pause.

**Pongs.** A WebSocket answered a `ping` without looking at its watches, so after a pause the pong could pass their stall, and a client took it as proof.
Now the first ping after each silence polls every watch of its socket, and its pong comes last. A stall also waits for no beat any more.

| Option | Against it |
|---|---|
| Send no pong during a silence | The silence can end before the stalled watchers have been woken. |
| Look at every watch for each ping | A flood of pings would cost their number times that of the watches. |

**Tests.** `a_watcher_that_runs_first_after_a_pause_of_the_process_is_shown_no_old_answer`, and on real processes `a_pong_after_a_pause_does_not_vouch_for_an_old_answer`.
