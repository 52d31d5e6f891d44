# A node without the time let a late copy pass by its own slow clock

**Who found it.** We did, by reading, as the cost of [serving through such a node](restarted-gateway-refuses-writes.md). No doubled write was shown on real processes.

**How it shows.** A proxy holds a stamped write for over 15 minutes, until its key is forgotten. It then reaches a node that has yet to find the time, and whose clock is slow by as much, as is one that
booted with the time at which it stopped. The stamp looks fresh, and the write applies again.

**Cause.** Where no owner judges a stamp (edge routes, writes with no key, and everything until `finish-upgrade`), the node judged by its guess.

**Fix.** It answers those with 503 `unavailable`, which is retryable, `not_applied` and not charged. Keyed calls still go to their owners once the upgrade is finished, and requests with no stamp are served as before.

**Test.** `a_node_without_the_time_refuses_a_stamp_that_no_owner_will_judge`. It replaces one that expected the guess.

**Cost.** Availability. After a power cut, the nodes of a metro that lacks a member refuse those writes, even to healthy objects elsewhere, until it returns or is declared lost. Before `finish-upgrade` that is every
write of both clients, which must use a gateway elsewhere. So it is at a node that is in no shard yet. It now [asks another metro](restarted-gateway-refuses-writes.md#a-guess-that-others-bear-out).

## A second model's verdict

**It holds.** I tried judging by the four members that are back, if their clocks and logs agree. But machines that lost power together can all boot with the time at which they stopped, while another metro ran on and forgot the key.
With no other metro that cannot happen, but in five sites no shard then serves the write anyway.
