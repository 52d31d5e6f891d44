# Three clocks that jumped forward rang timers and expired objects for good

Report: `tenant/known/k5-three-clocks-forward` (K5).

**Who found it.** The manual listed it as beyond repair. The model tester of tenants showed it on real processes, and a model reviewer saw
that it is not, while a member stays up.

**How it showed.** Three of five clocks were 31 days fast for 8 s. A cart was deleted, and a ten-minute hold lapsed.

**Cause.** A quorum of wall clocks set a node's time by any amount, although its monotonic clock showed that no such time had passed.

**Fix.** The time [is kept, not read](../kept-time.md). A jump of over 10 s is disputed until the clocks come back or an operator runs
`roost accept-time`. Members that restart with fast clocks take the time from one that stayed up, and no shard serves before it has the time.

**What we tried.** The rule for running nodes alone would not do: three members that reboot with a bad time server hear each other first, and
are a quorum. So they wait 2 s for the others. Holding back only turns during that wait was rejected, since an object that arrives from
another shard would still be saved by the wrong time.

**Tests.** `clocks_that_jump_forward_free_no_seat_and_delete_no_cart` and `members_that_restart_with_fast_clocks_take_the_time_from_one_that_stayed_up`
in `stories/kept_time.rs` fail on the old core. `checkout/clock_jumps.rs` runs the command on real processes.

**Cost, and what is left.** See the decision, which shows why fast clocks are still followed after every member has restarted.

## Beside nodes that are still joining

Seed 190941904634531 at `e66c9609` met this loss. Every node in service rebooted while the clocks jumped 13 hours, and two that were still joining stayed up with the true time.
The others followed the clocks, and the two then followed them.

We first blamed the rule that [nobody goes by a joining node](../measured-outages.md#foreign-times). That was wrong: a node that starts goes by any clock that ran, once it has heard it. But it asked, and waited for, only the nodes in service,
so with all of those heard it settled at once. It now asks those that are joining or leaving too. One that is down costs such a start 2 s.

**Test.** `a_node_that_is_still_joining_measures_a_power_cut`.

## Before a cluster has served

Seed 7710001132 stopped every node 34 ms after the founding, before any log had a time, and started them with clocks 66 hours fast. They went by those, as the manual says that a new cluster does.
The simulator allowed only a day. It now excuses three wrong clocks by any amount, but only until some node has first led a shard.

## Believing wall clocks for less

**The attempt.** We let wall clocks alone prove an outage of a minute, not a day, and ran the 110 stories of time and lifetimes. The hold in the known bug's story was then kept. The stories of a metro that follows another's jump, and of
[a shard that carries one](spanning-shard-carries-a-jump.md), no longer showed their bugs either. Like 14 others that failed, they need a metro to reboot into a jump first.

But three stories of the promise itself failed: `right_clocks_measure_a_power_cut_everywhere_of_up_to_a_day`, `two_clocks_that_are_behind_the_logs_have_no_say_however_few_members_return` and `an_outage_rings_no_timer_that_was_due_after_the_expiry`.
Every real power cut of a whole cluster would leave the time late until `roost accept-time`, and that would cut short the holds taken meanwhile. It trades a rare loss for a common wrong answer, so it was not kept.

**Left to try:**

| Idea | What stands in its way |
|---|---|
| Serve nothing after such an outage until the operator has confirmed its length | It is right in both runs. But no cluster would return from a power cut unattended, which those three stories require. |
| Put off an expiry that falls due within an unmeasured outage, by that outage | [We tried it](../expiry-in-unmeasured-time.md). After a real power cut, objects were readable past their span. |
| Hide such an object at once, and erase it only after as long again | It can be undone by an accepted jump back. A new write to the id must then choose between the two. |

## Waiting

Three fast clocks beside two right ones now [make the nodes wait](../waiting-for-the-time.md). Four or five are still followed: `known_bug_clocks_that_all_jump_forward_in_a_power_cut_free_no_seat`.

## A second model's verdict

On the wait beside two wrong clocks after every machine has rebooted: **it holds.** Three clocks that jumped an hour beside two right ones read just as three right ones do, after an hour's outage, beside two that stood still. The logs are the same too.
I tried serving by the earlier time, which frees no seat early. But it shows lapsed holds, and new holds lose the hour when it is made up. Only calls that never read the time could be served.
