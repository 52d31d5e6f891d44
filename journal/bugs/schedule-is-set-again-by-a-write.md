# Setting a schedule again was an ordinary write

**Who found it.** Model testers, on real processes, as three bugs.

| How it showed | Why |
|---|---|
| After a restore, a bank paid a scheduled payout twice | Each setting gave the timer the lineage of its own request, so an export's was out of date within a minute |
| A mended deploy dropped a scheduled call that was kept as failed work | The setting replaced a timer that waited for its next try. We had reasoned that due timers run before any call, which is false of a failed one |
| An object with a schedule never expired | Each setting was a write |

**Fix.** The hidden method reads the timer first, and leaves one alone that is right or due. A schedule's timer takes its lineage from its object, its name and its time. Neither a setting nor a ringing puts the expiry off.

The lineage is given as the timer is set, not as it rings. So a timer in an export of 0.5.0 keeps the keys under which the old cluster may have paid.

**What it costs.** Two clusters with the same tenant and schedule now share keys. The cluster's id cannot be part of them, since a restored cluster has another. The manual says so. An owner on 0.5.0 still sets timers in the old way.

**Tests.** In the simulator's `schedules.rs`: `to_set_a_schedule_again_is_no_write`, `a_time_has_the_same_keys_whoever_set_its_timer`, `a_call_that_is_owed_outlasts_the_next_setting` and `a_schedule_keeps_no_data_from_expiring`.
