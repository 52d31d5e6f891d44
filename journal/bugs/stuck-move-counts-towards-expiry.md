# An object expired in a stuck move, and in a shut tenant

Found by a model tester, on real processes. Both were gaps in [the rule for outages](../expiry-and-outages.md).

| How it showed | Cause | Fix |
|---|---|---|
| Two metros were cut apart as a cart moved between them. It expired on arrival, though clients on both sides had kept trying | Both shards served, so neither knew of an outage | A move's last step does not count if it takes over a second |
| A new cluster's fast time was put right before `resume`, and the restored carts expired | By its record the tenant would be shut only later | A record that begins in the future begins now |

**Dropped.** Leaving out every move: a busy object would gain a little with each, and need a write of its row.

**Cost.** A comparison for each input and each arrival. A move counts only from the last leap of the time, or an errand outlived its span by hours.

**Tests.** `an_object_has_what_was_left_of_its_span_after_it_was_stuck_between_two_shards` and `a_shut_tenants_object_is_kept_though_the_time_is_put_back`.
