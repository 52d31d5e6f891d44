# Behind balancers, one frozen node makes users of healthy nodes leave

A model tester found it, on real processes of 0.5.0.

**How to show it.** The gateways are two default nginx balancers, each before three nodes. Twenty attendees of one room each make two or three reads a second. Freeze, for 8 s, a node that is behind both and does not own the room. `on_leave` ran 6 and 7 times with the TypeScript client, and twice with Rust's, for visits at healthy nodes. If the attendees make no calls, nobody leaves.

**Cause,** by reading. A read and a probe that both reach the frozen node make the client take the whole URL for absent. It closes every watch there, however fresh its proof (`onGone` in `watch-sockets.ts`, `until_long_absent` in `follower.rs`). The node gives a cleanly closed visit 1 s, and the next is opened only afterwards.

**Fix.** Both clients still move a visit or a topic off a gateway that calls have left, but end the old one only once the new one has begun. Plain watches lose nothing by a gap, and move as before.

To ping the old connection first was the other way. It needs a limit, and any limit is either too short for a slow link or delays a real failover.

**Cost.** Until then a client holds two watches, and the attendee two visits.

**Tests.** "a visit whose gateway leaves a call unanswered lasts until the next has begun", and `a_visit_at_a_gateway_that_calls_have_left_lasts_until_the_next_has_begun`.
