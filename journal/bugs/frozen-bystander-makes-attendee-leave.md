# Behind balancers, one frozen node makes users of healthy nodes leave

**Open.** A model tester found it, on real processes of 0.5.0.

**How to show it.** The gateways are two default nginx balancers, each before three nodes. Twenty attendees of one room each make two or three reads a second. Freeze, for 8 s, a node that is behind both and does not own the room. `on_leave` ran 6 and 7 times with the TypeScript client, and twice with Rust's, for visits at healthy nodes. If the attendees make no calls, nobody leaves.

**Cause,** by reading. A read and a probe that both reach the frozen node make the client take the whole URL for absent. It closes every watch there, however fresh its proof (`onGone` in `watch-sockets.ts`, `until_long_absent` in `follower.rs`). The node gives a cleanly closed visit 1 s, and the next is opened only afterwards.

**A fix to try.** Keep a visit until its replacement has begun. That would also mend [the stalled attendee](stalled-attendee-gets-one-second.md).
