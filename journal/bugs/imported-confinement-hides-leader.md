# Gateways never found a leader whose members were neither near nor founders

Covers `operator3/imported-confinement-hides-leader`. Found by a model tester of the operator's tools.

**How it showed.** An import confined a shard to its anchor and four sites beyond 15 others. Once the anchor died, a successor served within a second, but gateways outside the five gave 503 for all its objects, for the 90 s that were watched.

**Cause.** A search asked the founders, and at most the 16 sites nearest the anchor. None of them was a member any longer, and only members passed a question on.

**The fix.** A leader that the first round would not ask announces itself every 2 s to those that it would. They pass on questions, also those that came before the news. Since they may all be down, a long search comes to every site.
Widening alone would take 20 s or more in a world of 240 sites. Both use messages that the last release knows, but its nodes pass nothing on.

**A wrong test.** The first story put the members on another continent, and passed without the fix: the gateway's recheck asked that region's holder, which was a member. The story is now in one region.

**Cost.** Five to ten small messages every 2 s for each such shard, which includes one that its anchor's sibling leads. If all who would have heard are down, the search takes over 8 s.

**Tests.** `distant_members.rs` in the simulator's stories.
