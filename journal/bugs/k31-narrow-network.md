**Open.** Load on a narrow network costs shards their leases.

Covers K31. Found in the simulator, and never shown on real processes.

**How it shows.** Forty nodes can each send 200 packets a second, and keep every lease while idle. At 90 requests a second for each node, 118 to 156 of 160 shards are without one within 2 s, over five seeds. In one longer run, 9 still were after 6 s. With 250 or 300 packets, 16 at most lost theirs.

**Cause.** Heartbeats wait in the same queue as calls. [Pacing](../full-networks.md) bounds a node's packets by its peers and not by its network, does nothing about bytes, and refuses nothing. The simulator has no cap on bytes, so that half is untested.

**Less so now.** [Seeing the queue sooner](../full-networks.md#seeing-the-queue-sooner) saved most of those leases. Since [the queue is kept in view](../full-networks.md#keeping-the-queue-in-view), five seeds of eight lose none, and the others 1 to 9 for a second or two. What is left is queued before any round trip can show it.

**A fix.** Shedding at gateways failed by itself, since a central node's packets are mostly for others' requests. The journal on full networks has those trials.

**Test.** `known_bug_load_on_a_narrow_network_costs_no_shard_its_lease`, in the simulator's stories.
