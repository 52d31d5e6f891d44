# Listing and copying objects that keep moving

An export has since become [one cut](restores.md), which reads the shards themselves. `roost list` still lists as told here.

## The problem

An export that silently misses an object is worse than none. Walking each shard's objects misses any that moves
from a shard not yet read to one already read, and placement moves objects all the time.

## Listing by registrar

Directory entries stay put while objects move, so the listing reads those, from each shard's leaseholder. Each id
is then fetched by an ordinary request, which follows the object.

Entries do move after a change of membership, a slot at a time. The first idea was to watch each node's counter
of slot moves and start again if one changed. That has two holes: a slot that is in transit for the whole listing
is in neither shard and changes no counter, and a node's counter restarts with the node.

Matching each "this slot has left" marker with the slot's new holder would also work, but has awkward cases when
a page ends inside a slot. So each shard now keeps two durable numbers: slots ever sent, and slots ever received.
The command reads them all first, and requires equal totals, so nothing is in transit. Every later page carries
its shard's numbers, which must not have changed. The cost is that an export can fail while a rebalance is busy.

## Bounded memory

- Ids go to a temporary file, since fetching objects would itself set slots moving and spoil the listing.
- A node's reply stops at 2 MiB, and the command asks again for the rest.
- A large object's pages go to another temporary file until the last has come, because a move or failover ends the
  view that they come from, and a stream cannot be taken back.

With `scripts/drills backup`, once each, on ten local nodes of a busy machine:

| Objects | Export | Import | The command's peak memory, export and import |
|---|---|---|---|
| 100,000 | 1.8 s | 5.0 s | 22 and 31 MiB |
| 1,000,000 | 11.4 s | 33.4 s | 23 and 36 MiB |

## Confinement

Pages first carried no pin or confinement, so a restore would have lifted a confinement without a word. They now
do, and an import places such an object while it is still empty. Otherwise its rows would first be stored at its
registrar, which may be on another continent.

## Mail during an import

An import's rows are not whole until its last page, so a message cannot run yet. At first it was sent round the
shard's own channel again, which is a log entry for each lap, for ever if the import is abandoned. Slowing that channel
would delay all other mail between the shard's objects. Keeping the mail in the object's own rows would make every end
of an import (the last page, a delete, a fresh start) responsible for it. So it waits in rows of the shard, and the
leader looks four times a second whether the import is over, which writes nothing.

## Pages are numbered

A first page dropped whatever an unfinished import had brought, and any other page was taken while one was unfinished. So when two
runs met in a large object, or a frozen gateway let an old first page go, the object ended with its middle missing and both runs
reported success: 15 rows of 21 in the story. We found it by reading, while asking what late copies of admin requests can do. No
random test sends imports.

An idempotency key would have numbered the pages with no new code, but would leave a row and an alarm in each of a million objects.
Instead a page carries its run and its index, and one row remembers the last until the import ends. A repeat is then harmless, so the
command also retries a large object's pages, where a failover used to stop it.

## Work starts last

An imported object's timers and messages ran at once. They could create an object that came later in the file, whose import then found it
there and left it alone: a cart restored as nothing but its newest purchase, and counted as a success.

| Option | |
|---|---|
| Put objects with work last in the file | Two of them can still message each other |
| Pause the whole cluster's timers and mail | New state on every node, which a command that dies must not leave set |
| **Hold back each such object's last page** | An unfinished import already runs nothing and holds its mail. It costs a second request for those objects, and a temporary file |

The price is that a run which stops leaves those objects unavailable until the next. So a record that can never be imported no longer stops
it. A deleted object was left out of an export even if it still owed a refund, and is now kept while it has work.

## The format

JSON Lines with base64 rows is about a third larger than binary, and any tool can read it. Rows stay as they are
stored rather than going through the class, so an export needs no tenant code and old schemas migrate on use.
