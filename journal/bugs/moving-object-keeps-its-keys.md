# An object that kept moving never dropped a key

A model tester of objects left it as [a lead](leads-about-keys.md), from reading.

**How it showed.** In the simulator, a log that was moved every 220 s still answered from its first key after 25 minutes. Such an object grew for as long as it moved.

**Cause.** A key goes only once a monotonic clock shows it to be 15 minutes old, and that evidence is a position in its shard's log. Each arrival began the count again.

**Fix.** A departure adds what its shard knows of each generation's age to the header, and the next shard counts on from there. A new key sets its generation's age back to zero. That is a new variant of a stored row, so it waits for wire version 7.

We considered having the new shard pick an earlier position of its own log instead, and did not try it. A member that lags notes positions late, so a key could have gone early.

**What is left.** A shard notes its position every 30 s, so each move loses up to that much of the count.

**Cost.** A few bytes in the header of a moved object, until those keys expire.

**Tests.** `a_key_lasts_its_lifetime_and_then_goes_though_its_object_keeps_moving` and `ages_add_up_over_moves_and_a_new_key_is_as_young_as_it_is`.
