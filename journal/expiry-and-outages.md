# An expiry counts only the time in which its object could take a write

**The problem.** A basket with a span of 20 minutes is written every minute. Its shard stops for half an hour, and the new leader's first act is to delete it. A restore did the same to every object whose span was shorter than the way back.

**The trade.** [An earlier entry](expiry-in-unmeasured-time.md) refused this rule, since a one-time code would then outlast its hour. No node can tell the basket from the code: it sees the same span and the same silence.
We now choose the basket. A deleted object cannot be brought back, and the code has an exact tool in a timer that deletes it. `expire_after` says how long an object may be *unused*.

| Option | Against it |
|---|---|
| A whole span more after any outage, as after a refused write | Each failover would give every cart another 30 days |
| Wait a little after an outage for a client's retry | A client that writes every ten minutes is not retrying |
| The leader notes the time in its log every second | An entry a second for each idle shard |
| Count from the shard's last write | A handover in an idle shard would count as an outage of all its idle time |
| **The next leader says since when it has heard none serve** (built) | It knows only what it saw itself |

**How.** Each member remembers when its shard last served (`downtime.rs`). After a restart, that is the node's last note of the time. Gaps of up to a second are not counted, since a healthy follower may hear nothing for 0.6 s.
The leader stores the last 16 outages, and when each tenant was shut (`outages.rs`). An object is credited when it is next used or its alarm rings, in the tail of its last write's row. Its own clock marks how far that has gone. An import credits the time since the file's cut.

An owner of 0.5.0 reads neither the outages nor the tail, and at worst has the old bug. So the rule is in force at once.

**A wrong guess.** At first the time of the last write was moved on, which needs no new field. But that time also says which deploy's span the object has. Two tests of imports showed a day's span falling to an hour.

**Errors.** A member that was cut off, and then wins without having heard the last leader, counts too much, and so does one whose note of the time was not synced, by a minute at most. That only delays an expiry. One that restarts in mid-outage, after running on through its start, counts too little.
An outage that is only between a client and a healthy shard is not seen at all.

**Cost.** Some comparisons for each input and each call, which were not timed. One row for each outage, and one more ring of each alarm. While a tenant is shut, an object that is about to expire is saved every 5 s.
