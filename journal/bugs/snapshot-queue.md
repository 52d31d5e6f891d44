# Snapshot reads queue with no deadline

**Open.** Covers `stress/snapshot-queue`, found by the model tester of stress.

**How it showed.** One client sent 2,000 snapshot reads a second for 8 s, each of 2 to 3 ms. None was refused, 13,022 took over 5.5 s, and another client's read
of an unrelated object took up to 31 s.

**Cause.** `Reads::ready` is one queue for the whole node, with no time of arrival, deadline or shares. A snapshot read never reaches the gateway's deadline,
and rounds stay short, so no shedder sees it.

**A fix.** Keep one deadline from arrival, also for a read that goes on to the owner, drop late reads before they run, and take turns by object. Other gateways'
regional reads join the same queue.

**Test.** `known_bug_each_snapshot_read_is_answered_or_refused_within_five_seconds`. It holds with owner reads.
