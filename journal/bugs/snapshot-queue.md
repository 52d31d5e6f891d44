# Snapshot reads queue with no deadline

Covers `stress/snapshot-queue`, found by the model tester of stress.

**How it showed.** One client sent 2,000 snapshot reads a second for 8 s, each of 2 to 3 ms. None was refused, 13,022 took over 5.5 s, and another client's read
of an unrelated object took up to 31 s.

**Cause.** `Reads::ready` was one queue for the whole node, with no time of arrival, deadline or shares. A snapshot read never reached the gateway's deadline,
and rounds stayed short, so no shedder saw it.

**Fix.** A read has a time of arrival. It is refused with 429 once it has waited 1 s for its turn, and another gateway's read is sent back after 120 ms, when
that gateway gives up anyway. The deadlines of a slow handler and of a read that goes on to the owner count from the same arrival. Once a read has waited 5 ms,
callers take turns, and within a caller its objects (`snapshot/ready.rs`).

**Options not taken.** Turns by object alone would refuse everyone who reads the flooded object, and turns by caller alone every read of a server that has one hot
object. A bound on the count, as 0.1.0 had, is a different time for each method. To pass late reads to the owner would move the overload to the node that takes
the object's writes.

In the tester's script, 2,770 reads were then answered and 13,230 refused, the slowest in 1.1 s, and the other object's reads took 0.03 s at most.

**Tests.** `each_snapshot_read_is_answered_or_refused_within_five_seconds` and `a_flood_of_snapshot_reads_holds_up_no_other_object_or_caller`.

**Cost.** A burst that takes a node over 1 s is partly refused, where it was answered late. While the node is behind, each read costs two more lookups, which was
not measured. Shares are in turns and not in time, so a caller with dear reads gets more of the thread.
