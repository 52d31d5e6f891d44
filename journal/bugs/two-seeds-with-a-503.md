# Two random stories in which a keyed write got 503

They were two of about 25,000 fresh seeds at `b19c39cb`. Both first guesses, made from the last faults in each log, were wrong.

| Seed | We guessed | The trace showed |
|---|---|---|
| 432767293072 | Clocks that had jumped by three days | The gateway had left its last shard 50 ms after a later jump of 20 s, so `accept-time` [passed it by](retired-gateway-refuses-after-a-jump.md). Fixed. |
| 2021248916088 | Two hung disks | The failover was over 0.2 s into the call. The queue was then deleted nine times in 3 s, and 18 tries of an `admit` were each turned away. That is [what stays](deleted-queue-starves-admit.md) of an older bug. Open. |
