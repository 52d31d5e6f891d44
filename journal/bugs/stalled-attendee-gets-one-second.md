# A stalled attendee gets 1 s to come back, where 10 are promised

**Open.** A model tester found it, on real processes of 0.5.0.

**How to show it.** A TypeScript attendee has a round trip of 400 ms to its gateways. Pause its gateway for 3 s, and leave the owner alone. The node wakes and reports a stall, the client gives the visit up and joins elsewhere 2 s later, but `on_leave` has run after 1 s. It showed in 4 runs of 4. It does not with a pause of 1 s, on a fast link, or with the Rust client.

**Cause,** by reading. `attend` in `front/watch/attending.rs` chooses how long to linger by the age of the lease when the cancel arrives, and not by what the client was told. A feed also stalls on a late pulse while the lease is young. And a renewal can succeed while the cancel is on its way.

**A fix to try.** Linger for 10 s if a watcher was lately told of a stall.
