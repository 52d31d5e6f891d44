# A starved node took its own stalls for a full network

**Who found it.** A model that reviewed the design, with a probe in the simulator.

**How it showed.** Nodes that lost time to their hosts paused their own links, and gave up races, hedges and short leases for 5 s at a time.

**Cause.** A node finds its network full when round trips to every site are late. It allowed for two rounds of its own work, but not for the time in which it had no processor.

**Fix.** It allows for two of its longest recent stalls as well, up to 50 ms each. Subtracting just the stalls that fell within each round trip was not built: link threads report none, and they stall as the driver does.

**Cost.** For some seconds after a long stall, a queue must be up to 100 ms longer before it counts. See [the figures](../shared-hosts.md#what-nodes-did-to-themselves).

**Test.** The story `withheld_time_is_not_taken_for_a_full_network`.
