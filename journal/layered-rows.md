# Only changes live in memory

**Problem.** A node holds copies of 40,000 objects or ten times that, nearly all idle, within 150 bytes
each. A takeover must serve at once, a turn's cost must follow what it touches, and handlers are
synchronous.

**Chosen.** Nothing is ever loaded. A read passes through the leader's uncommitted changes, the
committed ones, those being checkpointed, and the store. Each layer is shared by reference count, so
a turn or a catch-up copy holds a stable view for the price of a few pointers.

**Uncommitted rows carry their log index.** The first idea was to drop a row from the top layer when an
applied entry wrote the same value. That is wrong for A, B, A: applying the first entry would expose
B later. One layer for each entry in flight is right, but a busy object would read through a hundred.

**Queues.** Taking the head of a queue steps over every row removed since the last checkpoint, so
draining 100,000 timers would be quadratic. Keeping removed rows in a set of their own helps only
with rows that never reached the store. Merging them into ranges needs a store scan for each removal,
on followers too. Instead a scan notes the empty stretch that it crossed, and a later put splits the
note. The test counts the rows read from the store while 2,000 are drained from either end.

**Freeing is work too.** A checkpoint leaves tens of megabytes of small allocations, so the core hands
them to the checkpoint thread to drop.
