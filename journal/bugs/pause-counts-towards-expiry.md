# A pause counted towards an object's expiry

Found by a model tester, on real processes.

- **How it showed.** Three of five nodes were stopped by a signal for 25 s. Carts with a span of 20 s were gone when they went on. After a kill they stayed.
- **Cause.** A member that woke read the heartbeats that had waited in its socket, and took them for news that the shard had served until now. As the next leader it [knew of no outage](../expiry-and-outages.md).
- **Fix.** A heartbeat echoes a moment on the follower's own clock. It counts as sent a second after that at the latest.
- **Dropped.** Counting any gap that a member saw: one that had only been away itself would credit a healthy shard. Using the bare echo: it lags in an idle shard, so a plain failover would count as an outage.
- **Cost.** Up to a second of such an outage still counts. A follower that its leader could not hear, and that then wins, counts too much.
- **Test.** `so_it_has_if_the_members_were_paused_and_then_read_old_heartbeats`.
