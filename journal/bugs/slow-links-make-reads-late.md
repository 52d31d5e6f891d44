# Slow links make owner reads late

**Open.** Models' benchmarks with slow links showed it.

**Cause.** An owner read waits until two other members have answered, since [a lease alone](k9-hidden-pause.md) served old data after a hidden pause. With one near member, a leader cannot tell slow links from a pause in which the other three elected a successor. So no quicker answer is safe.

When a link turns slow, the write that is on it must be found late and sent round, and the handover that follows holds turns until the log is committed. Sending every write by two paths would hide the first, at twice the packets. That is speed work, and was not tried.

**Tests.** The two expected failures in `stories/paths.rs`.
