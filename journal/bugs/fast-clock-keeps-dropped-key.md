# A fast clock and a short cut kept a dropped key good on one node

Found by a model tester, on real processes.

**How it showed.** A node whose clock was an hour fast heard no peer for 22 s. From then on it took no new keys.

**Cause.** It dated its own fetch by the machine's clock, and dropped every fetch with an earlier date.

**Fix.** It uses the cluster's clock, and a date can now make it pass over one fetch at most. Freshness goes by the monotonic clock. The set's object takes no date from the future either.

A node that reached neither that object nor the service also kept its keys for good. It now answers their tokens with 503 once they are 15 s overdue.

**Cost.** If the service and the object's shard are down together, the set's users get 503.

**Tests.** `a_report_from_a_fast_clock_shuts_out_no_later_one`, and the two in `control/key_age.rs`.
