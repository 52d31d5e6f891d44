# Once-only writes and ordered snapshots in bounded memory

Keys and versions were decided by reasoning, with no trial of the alternatives.

## Keys

A fresh idempotency key for each write leaves one record for each write in the object for 15 minutes: 90 million records
in a queue that takes 100,000 joins a second. One key for each client, with a rising sequence number, leaves one record,
but allows only one write in flight.

So the client lends keys: a write borrows one that no other write of this client *to the same object* is using. Lending
by object matters. With one pool for the whole client, a cart written ten times by a busy server would hold up to ten
records. Now it holds one, unless two writes to it overlap.

## Versions

A session must send the highest version that it has seen of an object. A map of all of them grows without limit, and an
LRU cache breaks the promise silently when it evicts.

The way out is the other half of the promise: a snapshot is at most 2 s stale. A version that was seen longer ago than
that is in every snapshot, and may be forgotten. The client keeps two generations of 3 s. If a generation overflows, it
does not guess: snapshot reads of objects that it lacks go to the owner.

## A frozen site

The first client waited 6 s for a gateway, since a live one always answers within 5, and then tried the next. That was
fine for a killed node, whose sockets close at once. In a run on 240 machines a site of four nodes and one neighbour was
frozen instead, and its users got no answer at all: five gateways at 6 s each is the whole 30 s of patience. One machine
with one node for each site had hidden it.

Now silence is judged for the gateway, not for the call. One that has answered nothing for half a second is probed; if it
is slow to answer, so are the next fifteen, all at once. The silent ones are shunned only if some other answered, so a
client that is itself starved or cut off does not abandon calls for nothing.
