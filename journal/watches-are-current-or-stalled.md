# A watch is current, or says that it is not

A watch used to be stalled when one of its polls failed. Five reports by model testers showed one that was old with no failed poll, for want of [turns](bugs/slow-watch-starves-others.md) or of
[polls](bugs/watch-polls-starve.md). So the burden is reversed: a watch must keep being proved, and is stalled when it is not.

| Option | For | Against |
|---|---|---|
| Notice each cause: a full queue, a slow turn, a lost shard | Can be prompt | The next cause is silent again |
| Stalled once the last proof is 2 s old, as for a snapshot | One number | A failover would stall watches and send their clients to another gateway. Unborn objects would need a poll every second |
| Stalled once the last proof is 4.5 s old | Outlasts a failover | A change that the node knows of could be hidden for 5 s, and refusals were announced after 2 s before |
| **Both: 4.5 s with no proof, or 2 s in doubt** | Keeps both old promises, for every cause | Two numbers |

A proof is a fresh copy at the watch's version, or a poll's answer at that version, counted from when the poll was sent. Doubt begins when a newer version is known or a poll fails. The rule is applied in each
subscription's review, at least every 400 ms, so it needs no timers, and the watch's place in any queue cannot delay it.

Any answer that is recent enough ends a stall, even if a newer version is already known. Otherwise a method that takes 2.5 s, on an object that always changes, would be stalled for good and show nothing.

Reading the finished change showed one more cause that the core cannot report: its own thread may hang in a read of the disk, while worker threads answer pings. A small thread counts the driver's rounds while anything is
watched, and stalls all watches after 2 s with none. `watches_are_stalled_for_as_long_as_the_driver_runs_no_round` shows that with no driver. It has not been tried on a disk that really hangs.

**Cost.** Watches that were silently late are now stalled, and their clients try another gateway. A method that takes over 4.5 s, on an object that keeps changing, is stalled for as long as that lasts.
