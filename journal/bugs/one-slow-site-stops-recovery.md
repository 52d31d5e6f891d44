# A shard that needed the vote of a slow site elected no leader

Found by a model tester of purchases, on real processes.

**How it showed.** With one site's round trips at 500 ms, only 5 of 20 shards served after a power cut, for the whole minute watched. At 350 ms all did. With two other members dead, no failover ended either.

**Cause.** A pre-vote that took over 1.5 times `vote_time` was ignored. That grows only with failed terms, and no term begins until a pre-vote succeeds. The rule's reason was that the candidate would give up before the vote came, but candidates have [since](slow-disk-no-election.md) learned to wait for their backers.

**The fix.** Every pre-vote counts, and the candidate then asks whether a term is worth it:

- An ordinary election needs a quorum whose round trip is under a lease, 800 ms. A slower one could elect, but never serve. This is also what now holds elections back on a full network.
- A recovery takes any voter, and waits 4 s for it. It had waited 1 s once three had answered, though it needs all five. Its leader allows the first answers as much longer as the votes took.
- A member whose backers are all late is probably the slow one. It stands only after 1 s, since its old pre-votes would depose a leader that the others had elected meanwhile.

**Results,** in the simulator. With two members dead and a third at 500 ms, the first write took 2.8 to 3.4 s in nine runs. At 650 ms eight took under 3.8 s, and one 7.3 s. After a power cut all shards served in 3.5 to 5.3 s, at 500, 700 and 1,200 ms. Before, none of these ended in 30 s.

**What failed.** The first version left the new leader its 1 s, and still did not recover at 1,200 ms. A limit that grows without end was dropped unbuilt: on a full network it would start terms that cannot serve.

**Round trips of seconds.** At 2.5 s a recovery elected and committed, but nobody served: a start waits for every member's clock, and took no reading that was over 1.5 s on its way.
It now takes one of up to 4 s from a member that is starting too, if three quick wall clocks agree, its own among them. Raising the limit for all was dropped unbuilt, since the slow node would start with a time that is seconds late. That node still waits for its links. Nothing changes for a node that keeps the time.

**Left.** A quorum that needs a link of 800 ms or more holds no lease, whose length safety rests on.
A failover that needs a detour took up to 3.5 s at 220 ms, 4.9 s at 300 ms and 5.1 to 5.5 s at 440 ms, of which 1.5 s is the [wait before a long detour](cut-link-no-failover.md). Three syncs of 1.4 s and a promise are over 5 s whatever the election does.

**Tests.** `stories/slow_sites.rs`. `known_bugs/slow_links.rs` has what is left.
