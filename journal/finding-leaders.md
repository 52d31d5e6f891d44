# Finding objects and leaders without a flood

When a site dies, hundreds of gateways have requests for 35,000 objects that nobody answers for most of a
second. If each request retried by itself, the successors would be elected into a flood.

## One search for each shard

Silence is noticed by a link, and a leader is sought for a shard. Requests wait unsent, which also lets
the gateway say `not_applied` of them. I considered polling the members, but 960 gateways asking about 16
shards ten times a second is a flood of its own, and up to 100 ms late. So the members remember who asked,
and the winner answers at once.

In the simulator (`ae60ca9`, 30 sites of four nodes, three seeds), a site and one more machine died
silently and 35,000 cold orphans were each written within the next second. The first answered after 0.79 s,
90% within 0.98 s and 99% within 1.38 s, with 1.5 retries each. The last took 3.1 s, through far
gateways. Most likely a registrar had passed their requests on to a dead node over a link that it had never used. Since then a node
that loses a peer tells the gateways whose requests it had sent there, and gives a new link less
time. The last now answers after 1.6 to 1.8 s (`a0b237f`), with 0.9 retries each.

On real processes (20 nodes at 40,000 requests/s, three runs), every orphan had answered after 2.36 to
2.43 s at first. The delays matched a refusal by [my own overload guard](overload.md) and its retry. With that
eased (`960a4a2`) it was 1.70 to 1.98 s.

## What random faults found

- A shard that passed requests on kept sending them to a former member. Only the gateway was told, and it
  had done nothing wrong. The node that chose the target is now told too.
- A drained node tells everyone to avoid it. If it then had to lead again, because no other could, its
  shards were unreachable for good. It is now the last guess, not a forbidden one.

Both were hints that could never be corrected. That is the thing to look for in this code.

## Cold objects

At first a gateway asked its neighbours and sent the request to the distant registrar at the same time.
That never waits, but at 240 sites most requests are cold, and each crossed an ocean twice and reached its
owner twice. Giving the neighbours a head start of their round trip and 2 ms, and asking five at most, cut
the packets that carry requests from 1.5 to 0.9 for each request, and retries from 13,010 to none in 57,600
requests. A cold request for a far object pays those few milliseconds.

## Repeats

The network may repeat a message, and that alone would break `not_applied`: one copy is refused because a
seat is held, and its repeat succeeds a second later. Logging every refusal would cure it at the price of a
commit for each. Links drop repeats instead, and refuse a parcel meant for an earlier start of their node,
which no longer knows what it has seen.
