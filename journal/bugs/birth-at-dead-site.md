# New and moving objects are handed to shards that stopped long before

Covers `objects/birth-at-dead-site`, `record/newborn-sent-to-stopped-shard` and `objects/demand-into-stopped-shard`. Found by the model testers of objects and of the record.

**How it showed.** With London dead for 12 s, 25 of 25 first writes that named it as their birth site got 200, and every later read 503. With no header, 21 of 48 carts made through a surviving London node did the same. With one lane of London stopped, demand took 33 of 60 objects into it.

**Cause.** `depart_newborn` and `depart_if_small` handed an object over with no invitation. `is_stalled` is false for an idle channel to a dead shard, and `site_commits` was true if any shard of the caller's site served. Reservations and births by a message rested on the same guesses.

**Fix.** An object leaves in one step only for a shard that has just been seen to commit (`is_seen_to_commit`). Either a node on the request's way saw a lease in that very shard, or the shard acknowledged a record within 500 ms.
Otherwise a newborn or a reservation waits for a probe (`migration/newborns.rs`), and a move by demand is invited. Nothing is ever taken back.

**Not chosen,** by reasoning. Probing for every birth: a buyer's second request would cross to the registrar too, where the manual promises that only the first does. A lease that the request saw on its way is as fresh as an answer would be.

**What went wrong.** A rush often draws an object to a neighbour of the site whose request decided it, and that request cannot vouch for the neighbour. The full invitation failed `a_rush_on_a_new_object_overseas_is_followed_within_two_round_trips` with 350 ms.
So an invited small object now leaves as soon as its target is seen to commit.
At first a waiting newborn served at once, so a read just after a hinted write was answered by the registrar, which the audit takes for a wrong birth site. Its requests now wait up to 0.7 s, and then follow it.

**Cost,** not measured. A birth by `Roost-Birth-Site`, a message or an import takes a round trip more between shards that have been idle, which its next request waits for. One of over 16 KiB is then copied, and serves at its registrar meanwhile. Each node on a request's way hashes its id once more.

**Still so.** A shard that stops just after it was seen holds up what was sent in that moment. An empty id still retires to its registrar unasked, and is then out of reach while that is down, as every unborn id of that registrar is.
Until every node is upgraded, an old gateway still vouches for its whole site.

**Tests.** `stories/births.rs`. Its first two were the known bugs' tests.
