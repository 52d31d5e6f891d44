# Machines whose clocks a hypervisor stops leave the time late

**Open.** Two cases are left, and [a design could prevent part of each](../what-no-design-prevents.md#those-that-fall). This is why neither was built. All of it is reasoning.

## Most of a shard's members were paused

Another metro's monotonic clock could measure the pause.

- Each node would have to keep asking far nodes, since a reading from before the pause is needed. Today a running node asks none.
- The answer takes a far round trip, and holds are taken meanwhile. Those lose the whole pause when the time catches up, which is the harm that the issue names. To prevent it, a shard must stop serving at every jump of its wall clocks until a far metro answers.
  A failed time server would then stop a sale, where today it changes nothing.
- If the wall clocks stay behind too, there is no sign to stop at.

So it would only make the lateness shorter, and replace an operator's choice of a quiet moment for the jump by a jump in mid-sale.

## A leader takes a hold as it resumes

| Way | Cost |
|---|---|
| A roll call before each turn that reads the time | It works, and adds 2.6 ms to a near write of 3 ms. |
| Followers refuse an entry whose time is far behind | The leader has synced the entry, and may not drop it: it cannot know that no follower took it. If it steps down, its longer log can win the election, and commits the entry after all. |
| The leader withholds the answer | The hold is committed, and a retry gets the stored answer. A nearby gateway does not even wait for the leader. |

A pause that outlasts the followers' promises, which are 0.9 s at most, elects another leader. So unless they too are paused or cut apart, the hold is short by under a second.

**Tests.** `known_bug_a_metro_that_was_paused_catches_up_with_another_that_ran_on`, `known_bug_the_time_is_late_if_every_member_that_kept_it_was_paused` and `known_bug_a_hold_that_a_leader_takes_as_it_resumes_loses_the_pause`.

## A second look for one simple rule

| Rule | Why it fails |
|---|---|
| Call the roll only if no peer has been heard lately | The clock that measures "lately" is the one that stood still. |
| Call it only for the first turn after a wait for input | A pause can fall inside a batch. And a calm node waits before every turn, so it would pay in full. |
| Once the pause shows, hold back the time of the objects that were just written | Their older holds become late by as much, and the client has been told an expiry that is early all the same. |

## Left to try

Neither has been built.

- **Let a request's stamp show the pause.** A call from another node bears that node's time. If it is over half a second ahead, the leader calls the roll before the turn. That costs nothing in plain use, and leaves only calls that came in at the paused node itself, as the known bug's does.
- **Let an object run behind, as it can run ahead.** One that was written while the time was late would run a tenth fast until it has caught up, so a hold would lose a tenth of its length at most, and not the whole jump.
  One rule would then cover pauses, slow clocks after a power cut and accepted jumps. It takes the moment at which the time became late, a new kind of header row that moves with its object, and a simulator that judges spans and not dates. The object's older holds become late.
