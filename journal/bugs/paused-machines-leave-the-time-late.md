# Machines whose clocks a hypervisor stops leave the time late

**Partly fixed.** A metro that was paused now [catches up with another](#stopwatches), and [a leader checks its time](resumed-leader-shortens-a-hold.md) before it takes a hold. The first three sections say why we had not built either, by reasoning alone.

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

## A second look for one simple rule

| Rule | Why it fails |
|---|---|
| Call the roll only if no peer has been heard lately | The clock that measures "lately" is the one that stood still. |
| Call it only for the first turn after a wait for input | A pause can fall inside a batch. And a calm node waits before every turn, so it would pay in full. |
| Once the pause shows, hold back the time of the objects that were just written | Their older holds become late by as much, and the client has been told an expiry that is early all the same. |

## Stopwatches

Once a minute, each node reads the monotonic clocks of three nodes outside its shards. If its wall clocks then say that the time is late, it reads them again at once.
It moves the time on by what one of them has gained on its own, and no further than that node's time and three wall clocks have come. A metro that only followed or accepted a jump has gained nothing, so it takes nobody along.

We had feared that holds would be taken before the far answer came. Turns wait for it, 400 ms at most, and only just after a jump of the wall clock. So a failed time server costs a sale one far round trip.

**A failed try.** At first all nodes read their stopwatches 2 s after they started, and then every 10 s. On a network that only just carried the idle traffic, shards lost their leases, and a story that counts packets between regions failed. Nodes now take turns within the minute.

**Cost.** Three pings a minute from each node, which keep those links open. Every message already bore the clocks, so a node of 0.3.0 serves as a stopwatch.

**Tests.** `a_metro_that_was_paused_catches_up_with_another_once_its_wall_clocks_are_set` and `a_hold_that_reaches_that_metro_as_it_resumes_lasts_its_time`.

## What is left

**No process that the paused nodes had read ran on.** So it is in a cluster of one metro, or in a node's first two minutes. The nodes then see just what they see when three or more wall clocks jump forward, so any time that they serve by is wrong in one of the two runs.

Waiting is safe in both, and we tried it: no turn started while the wall clocks were over 10 s ahead. Of 93 stories of time that passed without that, 23 failed, and none of those has a pause. `clocks_that_jump_forward_free_no_seat_and_delete_no_cart` is the plainest.
One failed time server would stop every sale until an operator came, where 0.3.0 promises right answers and gives them. It was not kept.

**Three wall clocks stay behind after the pause.** Those are three wrong clocks that agree. A node that moved on alone would find its peers and the wall clocks behind it, and go back, so a stopwatch counts only once the wall clocks are set. By reasoning, all the members would have to move together.

Letting an object that was written in late time run behind, a tenth fast, would save its new holds in both cases. But its `now()` would stay late for ten times the pause, so an auction would take bids after its close. That is another wrong answer, and was not built.

**Tests.** `known_bug_the_time_is_late_if_every_member_that_kept_it_was_paused` and `known_bug_a_metro_that_was_paused_catches_up_with_another_that_ran_on`.
