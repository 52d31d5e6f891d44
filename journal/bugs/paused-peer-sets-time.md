# Nodes that started took a paused peer's time

Report: `fix-clocks/paused-peer-sets-time`. This fix mended only the case of one paused machine. That of two was [fixed later](expired-token-still-revives.md).

**Who found it.** A model tester of the change that made the cluster [keep its time](../kept-time.md).

**How it showed.** One machine was paused as four stopped. All returned 40 s later with right wall clocks, and went by its stale time. The last release passes.
With two paused, whose wall clocks stayed behind, the time fell below the logs and an expired token wrote again, as in the last release.

**Cause.** A node that started believed any peer that kept a time, unless exactly one was far behind the logs.

**Fix.** It ignores one or two peers that are far behind the logs, and a lone one that is behind three wall clocks by up to a day. Two peers cannot then pull
it back by over 10 s from a time that two wall clocks bear out, once it has heard both clocks. That was not enough at first: the paused nodes led every shard, so the two that started never heard
each other. A node that hears any clock or time unlike its own now pings all its fellow members.

**Tests.** In `stories/one_time.rs`, seen to fail without the fix: `members_that_start_believe_their_wall_clocks_over_one_peer_that_was_paused` and `two_paused_peers_do_not_take_the_time_below_the_logs`.

**Cost, and what is left.** One member that stays up no longer guards four that restart against clocks that are fast by up to a day. Two paused peers still
outvoted nodes that returned, and one [could outvote a member that ran on](one-paused-beats-a-right-keeper.md), until [the rule was replaced](../latest-time.md).
