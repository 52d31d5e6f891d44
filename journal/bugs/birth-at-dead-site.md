**Open.** New and moving objects are handed to shards that stopped long before.

Covers `objects/birth-at-dead-site`, `record/newborn-sent-to-stopped-shard` and `objects/demand-into-stopped-shard`. Found by the model testers of objects and of the record.

**How it shows.** With London dead for 12 s, 25 of 25 first writes that named it as their birth site got 200, and every later read 503. With no header, 21 of 48 carts made through a surviving London node did the same. With one lane of London stopped, demand took 33 of 60 objects into it.

**Cause.** `depart_newborn` and `depart_if_small` hand an object over with no invitation. `is_stalled` is false for an idle channel to a dead shard, and `site_commits` is true if any shard of the caller's site serves. Reservations, births by a message and `retire` rest on the same guesses (read, not run).

**A fix.** Hand over only once the target shard itself has answered, which costs a round trip. Taking the object back on a timeout would make two owners. A target that dies just after answering must still hold it up.

**Tests.** `known_bug_a_new_object_stays_at_its_registrar_if_its_birth_site_does_not_answer`, `known_bug_demand_moves_no_object_into_a_stopped_shard`, in the simulator's stories.
