# After a flood of timers, snapshots showed lapsed holds

Known as K18, and shown by the model tester of tenants' programs, as `k18-snapshots-show-lapsed-holds`.

**How it showed.** The holds of 4,000 halls ended together. Snapshot reads of another hall showed its hold until its timer's turn came, with no bound. An object's expiry had the same flaw.

**Cause.** A call runs what is due first. A snapshot was fresh if its version was the newest, however far the timers were behind.

**Fix.** A member does not answer from rows whose timer or expiry is 1.75 s overdue. A leader stops proving copies of an object once that is 0.25 s overdue, so their last proof ends by 2 s. Readers and
watches then ask the owner, which runs the timer. The leader's history goes on meanwhile, so a copy resumes with no refill. It needs no new message. In the script the hold now shows for 1.7 s.

**Rejected.**

- Shortening a shard's one proof by its oldest alarm: a flood of expiries would send all its snapshot reads to the owner, and an alarm that has rung may still wait to run.
- Going by the object's first task of any kind: a hall in a rush always has messages waiting, and would lose its copies when it most needs them. So its timers are searched, 128 at most, once any task is overdue.
- Sending the next timer's time with each copy: it needs a new wire version.

**Tests.** `stories/holds/late_snapshots.rs`: a leader, a follower and a copy, a watch, and an expiry.

**Cost.** While an object's timers are late, its snapshot reads cost what owner reads do, and fail if those do. That includes an object whose timer keeps setting itself for the past. Not measured.
