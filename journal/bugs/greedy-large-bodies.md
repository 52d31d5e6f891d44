# One caller's large bodies fill a shard's queue, and other objects' calls are refused

Covers `objects/greedy-large-bodies`, found by the model tester of objects.

**How it showed.** One caller kept 24 writes of 1.9 MB in flight to one register, and 37 to 46% of others' reads in that shard got 429.

**Cause.** The input gate's budget was in bytes, but its shares went by the number of requests. An object with fewer than 16 waiting could use all 16 MiB. The node's
own shares of memory did not prevent it, since a server's is 128 MiB.

**Fix.** Requests with over 4 KiB of arguments have room of their own, shared by bytes: half for a flow, on however many objects, and three quarters for an object
(`gates/large_bodies.rs`). The input gate, its early requests and the gateway all use it. Small requests keep their rule and their room.

**Options not taken.** To count a queue as long once it holds 1 MiB mends only the reported case: the same caller fills the shard through many objects. To share
one budget by bytes leaves a greedy caller's half standing, and at half the gate refuses every flow with 16 small requests waiting, as a busy hall has.

In the tester's script all 247 reads of the same shard were then answered.

**Tests.** `one_callers_large_bodies_get_no_other_objects_calls_refused`, `one_callers_large_bodies_for_many_objects_fill_no_shard_and_no_gateway` and the budget's own.
The input gate's tests used bodies of 64 KiB, which are now large, so they use 4 KiB and expect sixteen times the counts.

**Cost.** A shard may hold 32 MiB of requests and not 16, and a gateway 192 MiB and not 64, though its large bodies also count against the node's 256 MiB. One
caller's large requests to many objects of a shard are refused at 8 MiB, where they could take 16. Two greedy callers can fill a shard's room for large requests.
