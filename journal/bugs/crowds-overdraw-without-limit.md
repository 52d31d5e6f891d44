# A crowd's unread answers to writes had no bound

**Found by** a model tester of [the memory shares](../memory-shares.md), after [an earlier fix](write-answers-starve-tenants.md).

**How it showed.** Signed-in callers left large answers to writes unread. One run took a debug build from 48 to 1,592 MiB of resident memory, against 263 MiB with
reads. How much of that was overdraft was not measured.

**Cause.** Overdrafts were bounded only for each caller, and a tenant can sign any number.

**Fix.** They have nested shares of their own: 192 MiB for a tenant's users, 320 MiB for a tenant and 384 MiB for the node. Past one, the answer is dropped, and its
caller gets 429 with the outcome `unknown`, which is true.

**Options not taken.** To refuse every write on entry while the shares are full would stop all purchases, whose answers are small and need no share. To reserve the
largest answer on entry would allow a node 48 writes in flight. A tenant's share is no smaller because two of its servers could already overdraw by 288 MiB.

**Tests.** `the_overdrafts_of_a_crowd_stay_within_twice_the_nodes_memory` and `the_overdrafts_of_a_crowd_of_users_leave_room_for_their_servers_and_for_other_tenants`.
They count bytes that are charged. Resident memory was not measured again.

**Cost.** While a crowd holds all of that, a well-behaved user of the same tenant loses an answer of over 2 KiB to a write, and must repeat it under its key.
