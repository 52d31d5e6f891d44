# The registrar runs an object's first write

## The problem

Only the registrar may bear an object, or two first writes would make two. But the object belongs in
its caller's site, and the registrar of a plain id is anywhere.

## The options

Both were weighed on paper; the second was built.

1. **Move an empty object to the caller's shard, then run the write there.** The caller waits for
   the trip to the registrar and two commits. Worse, a mistyped or refused first call has by then
   made an object: a buyer who holds a seat in a hall that does not exist would create the hall's
   id, pinned by chance to that buyer's site. Checking arguments at the gateway would parse them
   twice, and still miss refusals.
2. **Run the turn at the registrar, on no rows.** If it writes nothing, nothing exists. If it
   writes, the same log entry bears the object and sends it on, and the reply leaves after that one
   commit, with the new location. The next request may outrun the object, so a location names the
   channel record that carries it, and the target holds the request until it has that record.

## What it costs

The first write's data is committed in the registrar's five sites before it leaves. That matters to
a tenant who confines data, who must confine the id before writing to it.

A refusal that must be remembered, under an idempotency key or for a hedged copy, does bear an
empty object to keep the record. It retires by itself.

A first call that writes nothing now [reserves](reservations.md) the id, which a later first write moves on from.
