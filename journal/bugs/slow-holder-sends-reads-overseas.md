# A slow holder sent its region's snapshot reads overseas

**Who found it.** A model that measured 0.5.0 on [thirty machines](../separate-machines.md#thirty-machines).

**How it showed.** Snapshot reads from another continent had a p90 of 124 to 166 ms, where 0.4.0 had 12 to 46.

**Cause.** A gateway passed over a holder that limped, or whose acknowledgement was 15 ms late. But no other node of the region has the copy, so the read went to the owner. With a fifth of the nodes limping, so would about a fifth of such reads.
That is one cause. At full size on shared hosts the p90 is [still an overseas trip](../shared-hosts.md#what-nodes-did-to-themselves).

**Fix.** A holder is asked unless it is silent, or has already kept the gateway waiting for as long as it would save, up to 100 ms.

**Cost.** When a holder freezes, reads wait for it in vain during the first 100 ms, and not 15. A drained holder is asked until it stops, and the reads that it has then are answered 120 ms late.

**Tests.** The stories `a_holder_that_limps_still_answers_for_its_region` and `a_holder_that_stalls_is_waited_for_while_that_beats_a_trip_overseas`. Without the fix, their reads took 78 and 108 ms.
