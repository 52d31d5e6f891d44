# A trace of a write's hops that stays in the product

## The problem

The first trace was a patch with a dozen probes inside the driver, and it joined events across nodes by one machine's clock. It could not outlive a change of threads, or run on separate machines.

## The choice

Probes look only at the core's inputs and outputs, which are the protocol and change least. Each step begins and ends on one node, and the node keeps a count for each
duration, so an answer is small at any load. Unused, a probe is one relaxed load. In use it takes a lock, and that cost was not timed.

What is lost is the single write: steps have percentiles of their own, and only the gateway's three belong to the same writes. The time on client threads shows only as what a client sees beyond the gateway's whole.
A try does not name its client, so an object's writes are paired with its tries in order, which a retry can upset.

## A first use, and a wrong reading

On five machines at peak, with one thread for the core, in ms at p50 / p99: a write owned elsewhere took 6.6 / 11.0. The gateway sent it after 0.3 / 0.9, the owner's
reply came after 4.3 / 8.7 more, and the copies after another 1.8 / 5.3. The owner took 1.8 / 5.0, a follower 1.7 / 4.7, and a sync 0.8 / 2.3.

I first read the owner's 1.8 ms as a wait for a batch, and added it to the follower's. But the owner replies only after its own sync, and the two run side by side. Each waits about 0.9 ms beyond its sync.
