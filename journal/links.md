# Links belong to the driver

## Serving links ahead of clients

With a task for each link, a heartbeat waits in tokio's one run queue behind every HTTP/2 stream that
is ready, and an overloaded gateway can have tens of thousands. The driver is the runtime's main
future, which tokio polls after every 256 tasks however long the queue is. So links are plain state
that the driver polls, each with a waker that notes its peer on a list. Only handshakes are tasks.

That also made "one write to each peer for each batch" a loop at the end of the batch, with no channel
or wake-up in between. The driver feeds rustls itself after the handshake, so hundreds of links share one
read buffer.

## One connection for each pair

Two one-way connections need no agreement, but each carries its own TCP acknowledgements, and packets
are the scarce thing. With one connection, both ends may dial at once. Both then keep the one that the
lower id dialled, and close the other with TLS's `close_notify` while reading it to its end. A close
without `close_notify` is what tells the core that a peer is down. If the ends ever disagree, both
connections close cleanly and the next message dials again, so the rule need not be perfect.

## Recovering from a long partition

TCP doubles its retransmission timeout for as long as a cut lasts, and so can sleep for about as long
again after it heals. `TCP_USER_TIMEOUT` of 2 s ends such a connection instead, and each dial gets a short
timeout and a fresh SYN. This needs no heartbeat of the link's own, which an idle node would pay for.

That first design took every silence for a cut. On 240 sites across machines whose network was
saturated, round trips grew to 2 to 8 s, links timed out together, and each node made about 600 new TLS
connections, which fed the congestion. Now the timeout of a connection grows with the time that its
handshake took, and links that timed out are redialled slowly and in turn, except those that keep leases.

## The delay line stores when a message was sent

The obvious emulator stamps each message with its due time. But then a link that turns fast either
keeps new messages behind 100 ms of old ones, or reorders them. Keeping the send time, and adding the
link's *present* delay when looking at the head of the queue, makes a change act at once and keeps order.

Between machines the delay is what the real link lacks. The real round trip is the least of the last
eight pings, and counts as zero until there are eight: the first pings of a starting cluster wait on
busy machines, and trusting them would make the emulated world faster than the topology.

## Faults reach nodes that were down

`roost fault` can only call running nodes. Peers therefore exchange the faults in force in their
handshake, before any message. Choosing the newer by wall clock alone could undo a change on a machine
whose clock is behind, so a node that has been told directly since its start ignores its peers.

## A held message wakes only its link

The emulator's delay makes a node wake once more for each packet. That used to run a whole round of the core, and each
round looked at every link with something queued: all 29 of them on thirty sites, since far links always hold something.
Now links have timers of their own, and the core runs only if it has an input or is due (`34e23f3`). The two loops had been
3% of the node's thread. By itself the change was lost in the noise of the machine.
