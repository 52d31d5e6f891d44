# A stalled attendee gets 1 s to come back, where 10 are promised

A model tester found it, on real processes of 0.5.0.

**How to show it.** A TypeScript attendee has a round trip of 400 ms to its gateways. Pause its gateway for 3 s, and leave the owner alone. The node wakes and reports a stall, the client gives the visit up and joins elsewhere 2 s later, but `on_leave` has run after 1 s. It showed in 4 runs of 4. It does not with a pause of 1 s, on a fast link, or with the Rust client.

**Cause,** by reading. `attend` in `front/watch/attending.rs` chooses how long to linger by the age of the lease when the cancel arrives, and not by what the client was told. A feed also stalls on a late pulse while the lease is young. And a renewal can succeed while the cancel is on its way.

**Fix.** A visit lingers for 10 s if its feed was stalled in the last 5 s, whatever stalled it. That serves every client. The TypeScript client also keeps a stalled visit until the next has begun.

**Cost.** Somebody who truly leaves just after a stall is present for 9 s more.

**Tests.** `an_attendee_who_gives_up_just_after_a_stall_has_ten_seconds_to_come_back`, and "a visit whose gateway stalls lasts until the next has begun".
