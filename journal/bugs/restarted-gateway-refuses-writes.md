# A gateway that has not found the time refuses writes to healthy objects

Covers `restarted-gateway-refuses-writes`, found by the model tester of the edge's fixes, and `timeless-gateway-refuses-writes`, by that of the clocks' fixes.

**How it showed.** One of two metros lost power, and two of its five nodes returned, or in the second report four. Through them, reads and unstamped writes to a
healthy object in the other metro worked. Every write of a TypeScript or Rust HTTP client that had not heard the time got 503 `unavailable`: for the 40 s that
one tester watched, and in 46 tries over 45 s for the other. It lasted until the missing nodes returned. d031bd6, which has no stamps, passes.

**Cause.** Two fixes met. Since fda162a a node whose time is a guess told none, so clients stamped 0, and it answered any stamp that it had to judge with 503.
Until `finish-upgrade` that is every stamp. That was meant for the first seconds of a start, but since 8532b60 a node guesses until it has heard a whole shard.

**Fix.** Such a node passes a keyed call with a stamp of 0 to its owner, whose refusal bears the true time. Where no owner judges (edge routes, writes with no key,
and everything until `finish-upgrade`) it judged by its guess, as it does tokens. It [now refuses](guess-passes-late-copy.md) those again.

**Considered, and dropped.**

- Telling and judging by the guess everywhere. It is simpler, but a guess that is far ahead would hand out stamps that come good later, even where an owner knows better.
- Running a write with a stamp of 0 as if it had none. A proxy's late copy of it would apply again.

**Cost.** A first write through such a node goes to the owner twice, is charged twice, and sends its body twice.

**Test.** `timeless_gateway.rs` in the cluster tests, which fails with 503 if the node does not pass a stamp of 0 on.

## A guess that others bear out

We had listed the refusals on edge routes as having no safe fix, since a slow guess passes a late copy. But a guess that two running clocks agree with is as good as the time that the node would start with.
So it now asks its contacts while it waits, and judges stamps while two agree. `a_node_that_waits_for_its_metro_tells_the_time_only_if_another_bears_its_clock_out` shows both sides.
