# While a client's routes read over 32 objects, its watches showed nothing

**Fixed for routes that read, and open for those that may write.** A model tester found it, on real processes of a build of 0.6.0. 0.5.0 does not have it.

**How it showed.** A TypeScript client, 100 ms from its gateway, sent 35 requests a second to a route that reads 33 objects. Its watch of another object stalled, and showed none of 36 sales. The Rust client had the same rule.

**Cause.** Each `seen=more` begins an era. A watch then needs an owner read, which counted only if no new era began meanwhile.

**Fix.** In both clients, an owner read is good for one answer in the era in which it ends. It holds all that was seen before it began, and only overlaps the later requests, as a plain read may. It still does not count if one of those may have written, since a watch that lacks a confirmed purchase is worse than one that says `stalled`.

**Not built.** Holding a route's answer back until the watches have theirs would keep the whole order, but one slow owner would delay every wide route.

**Cost.** For one answer, a watch can be behind what an overlapping wide `GET` saw. Wide writes that come more often than an owner answers still stall it.

**Tests.** "a watch shows an owner read that a wide route overtakes, unless that may write" in `routes.test.ts`, and `a_watch_shows_an_owner_read_that_only_a_wide_read_has_overtaken` in `roost-client`.
