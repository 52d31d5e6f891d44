# The search for a way round a cut skipped paths, and ran out of probes

Covers `record/no-detour-between-cut-metros` and seed 1270099477 of d031bd6. Found by the model tester of the record, and by the simulator.

**How it showed.** With two metros cut from each other and a third that reached both, 25 of 25 writes failed for 45 s. In the seed, nine of ten nodes drained, and all 20 probes of the tenth were refused, though it answered through a relay.

**Cause.** The search tried only the ranks 2^k - 1, modulo the number of paths, and so never the ninth of nine. Each silent or draining peer wanted two probes a second of a budget of ten. The dead path was paid for first, and a refused probe counted as sent, so the same peer always lost. The dispatcher then ruled out a leader whose link stayed silent.

**The fix.** Links whose search is due wait in one queue, with a pace of its own. The probe and its rival leave together, and the search moves on only when they have. It visits every relay, by distance and from region to region in turn.
Relays that are draining or seem dead come last, but they come: in the seed there was no other. The dispatcher is unchanged, since a link that any path serves now ends its silence.
A link also allows for its detour's round trip before it gives the peer up.

**A second cause.** On real processes, on a busy machine, one write of 25 still failed after 42 s, in one run of four. Eight simulated runs showed nothing. By reading: a link does not hedge while its peer reports a backlog, and only a new
acknowledgement lowered that figure. If both ends had one when the cut came, each heard the other's probes by the relay and never answered that way. A unit test showed the deadlock, and any new packet now lowers the figure. That the real run met just this is inferred.

**Not taken.** Letting each link book a time for its probe needs no queue. But a link that is heard meanwhile never gives its booking back, which is how copies once ran up a minute of debt.

**Cost.** Up to 20 probes a second beside the budget for hedges, which they used to share, and 4 behind a full network. With more than five silent peers, each is probed less than twice a second.

**Tests.** `calls_go_round_a_cut_between_two_metros` and `a_gateway_with_many_draining_peers_reaches_a_leader_that_has_restarted` in the simulator's stories. The second cuts the link, which the seed did not: two attempts at its timing without the cut showed nothing.
In `roost-transport`, `a_peer_that_returns_is_found_however_many_others_are_sought` has the seed's starvation by itself, and `a_search_finds_the_only_relay_whichever_that_is` the skipped paths.
`a_link_that_is_cut_just_after_both_ends_were_congested_is_gone_round` has the second cause.

## The first seconds of the cut

Writes still got 503 for 4 s. The search began with the relays at either end, which the hedges had just tried. And a probe that did get through was answered by its relay only if the peer had budget for a hedge, which the same cut had spent.
The search then tried every other relay before it came back. One simulated run each:

| | Slowest of 25 writes, with one site to relay | Failed, of 1,440 between Tokyo and Sydney in `world-30` |
|---|---|---|
| Before | 3.7 s | 9 |
| A far peer is first sought through a third region | 6 failed | 0 |
| A probe from a peer that was unheard is answered whatever the budget | 2.1 s | 9 |
| **Both** | 1.1 s | 0 |

I expected the first to be enough. By itself it made the small world worse, since the good probe then came while the budget was surely empty.
