# A load generator whose figures can be trusted

## The problem

The main figure is a p99 of a few milliseconds, at up to 2 million requests a second from 240 sites, with every answer
checked. Three things pull against each other:

- "Near" is defined by an object's traffic from all sites, and the check needs an object's whole history. Both want
  everything in one place.
- The load must come from many machines, and an hour's run must not grow in memory.
- Time counts from the scheduled send, so whatever the generator does between sends is in the figure.

## Splitting the traffic

Two ways were weighed on paper; only the second was built.

1. Each generator draws only its own sites' requests, from the law conditioned on the site. That needs a table of sites by
   homes, flattens the head of the Zipf law, and makes everything with state (the next free seat, a unique chat text, a
   race for one seat) a matter between processes.
2. Every generator draws the whole world's requests from the same seed, and drops those of other sites. Each then pays
   for drawing 2 million requests a second, on a thread that runs ahead of the clock. In return a workload is one plain
   sequential function, and its traffic is the same on one machine as on 240.

## Deciding afterwards

Nothing is classified while the load runs. Each request becomes a record on disk, in one of 127 files chosen by its
object. The analysis loads one file at a time, so it sees each object's history whole: nearness, the owner's moves, the
check and a workload's own figures all come from that one pass. Followers send their files to the leader at the end.

Taking nearness from the workload's model (a sale's metro is near, overseas is not) would have been cheaper, but it is
not the definition. The two differ for cold objects: one that was last used from overseas is near for the next overseas
buyer, and that slow request belongs in the figure.

## Through the real client

The generator calls `roost-client` rather than a faster HTTP writer of its own. So retries, keys, sessions and failover
exist once, and the figures are ones that a user of the library would get. Each thread has its own runtime and its own
clients, and wakes by a timerfd. The report gives the generator's CPU for each request and how late it sent.

That last line earned its place in the first run. On a machine that was busy compiling, near writes showed a p99 of
121 ms, and the report said that the generator itself had sent 29 ms late at p99.
