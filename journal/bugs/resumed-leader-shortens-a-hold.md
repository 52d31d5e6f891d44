# A leader that resumed from a pause took a hold that was short by it

**Fixed,** but for [three cases](#what-is-left).

**Who found it.** It was a known issue with a story in the simulator. A model tester showed it on real processes.

**How it showed.** All five nodes stood still for 6 s, and the leader's clocks stopped too. It resumed first, to a waiting hold of 8 s. Another buyer got the seat after 2.4 s.

**Cause.** The turn took its time before the leader had heard any peer. The peers' answers then put the time right, which used up the hold.

## The fix

A write *goes by the time* if it stores something, and either its method read the time or its class expires. Such a write needs a second clock:

| The write | What bears the time out |
|---|---|
| Came through another node | That node's stamp, unless it is over 250 ms ahead |
| Has a key and a client's stamp | That stamp, if it is within 250 ms |
| Has waited, or its handler was slow | A quorum's answer to any message that was sent after it arrived |
| Any other | A roll call. Its turn is dropped, and runs again afterwards |

And once a pause is suspected, as when the wall clock jumps forward, no turn of any kind starts until a quorum's clocks have been read again, or for 2 s at most.

The tester's script now gives the seat away after 8.4 s.

| Option | Why not |
|---|---|
| A roll call before every turn that reads the time | It adds 2.6 ms to a near write of 3 ms. [We had stopped at that](paused-machines-leave-the-time-late.md#a-leader-takes-a-hold-as-it-resumes), though Roost's clients already bring a second clock. |
| Check only turns that set a timer | Most of Larkspur's holds set none. They store a deadline, which one timer of the hall reads. |
| Keep the finished turn until the answer, and run nothing twice | On paper only. Its object would stand still meanwhile, so a few callers with curl would take most of a busy hall's time. |
| Put the request back at the end of its queue | The caller's next write passes it. In the story, a release then came before its hold. So the caller's later requests wait behind it, and other callers pass. |

## What a model tester found in it

| Find | Cause | Fix |
|---|---|---|
| One user's burst of 95 slow writes kept others waiting for 600 ms, and got them 429 | Requests that had been checked all went first | They return to the front of their own caller's queue: `a_burst_that_was_deferred_gets_no_more_than_its_share` |
| A hold with a right stamp was short, if its gateway was paused with the leader | Only the gateway's stamp was asked | A client's stamp that is ahead calls the roll at any gateway: `a_clients_stamp_shows_the_pause_though_the_gateway_was_paused_too` |

That story still failed at first. The paused gateway and one right member answered the roll call, and one right clock does not move the time. So a member whose time leaps ahead now holds turns back too, until a quorum's clocks have been read again.

## What it costs

- One more round trip within the shard, and a second run of the handler, for a write that goes by the time, comes in at the leader's own node, and has no key or no stamp that agrees. That covers curl, the calls of edge routes, and a client whose clock has drifted by over 250 ms since it learned the time. It was not timed on real processes.
- One round trip with no turns after a wall clock has stepped forward.
- Nothing is stored or sent that was not before, so it works beside 0.3.0.

## What is left

- A client whose clock is as late as the leader's bears the late time out. It was paused with it, or first learned the time from it as it resumed. So does a gateway that was paused with it, for a call with no stamp. The request is the same as one with no pause, so only a roll call for every such write is safe, and that would double each hold's latency.
- A message or an effect's result bears no stamp. If the pause is hidden from the wall clock too, its turn can have the late time. Its place in the object's queue is stored, so to defer it would stop the whole object for each checkout's lock. This is by reasoning.
- A write that reads no time is not checked, so it can pass a timer that fell due in the pause. A model tester showed a bid 5 s after its auction's close. It has no test yet. To try: check every write to an object that has a timer.

**Tests.** In `paused_machines.rs`, `a_hold_that_a_leader_takes_as_it_resumes_does_not_lose_the_pause` and those after it. `known_bug_a_hold_lasts_its_time_though_its_clients_clock_was_paused_with_the_leaders` shows what is left.
