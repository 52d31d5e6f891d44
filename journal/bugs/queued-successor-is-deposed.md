# On a full network, a handover's successor was deposed as it won

**How it showed.** `a_cluster_that_lost_every_lease_to_a_full_network_recovers_under_load` began to fail with [the new rule for outages](../measured-outages.md): one shard of 160 lacked a lease for a moment, 8 s after the network had room again.

**Wrong guess.** That the pings before moves filled the network. We ran the story on 24 seeds. Six failed with those pings and nine without, so its own seed had passed by luck.

**Cause.** Shards go back to their home nodes as the network drains. The successor's request for votes was still queued towards the old leader, which gave it only an ordinary exchange's time, stood itself after 90 ms, and deposed it.
The handover was then tried again, after 0.6 s and after 1 s more.

**Fix.** While a node's network has lately been full, it gives a successor as long as a candidate gives its own votes, which is 250 ms more. One of the 24 seeds still fails, and was not traced.

**Cost.** If the successor dies in such a handover, the shard waits those 250 ms longer.

**Run again** after [mail was paged](waiting-mail-stops-healthy-metro.md), on seeds 1 to 72. In each, every shard held its lease from 7 s to 14 s after the network had room. So there was no failure to trace, and we do not know which change ended it.
