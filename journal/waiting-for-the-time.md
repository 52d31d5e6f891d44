# A node that cannot know the time waits

**Replaced:** the nodes now [wait after every such reboot](an-operators-word.md).

## The problem

After every machine had rebooted, a node always settled on some time. Where two runs looked alike, we chose the likelier, and listed the other as "no fix exists".
A model tester showed three such runs on real processes. Three fast clocks freed a seat 1 s into a hold of ten minutes. Three slow clocks, or five that were mended during the outage, kept a seat held after its hold had ended.

Our arguments showed only that a node cannot know. None considered waiting, which is right in both runs.

## Options

| Option | Verdict |
|---|---|
| Believe wall clocks for a minute, not a day | [Tried before](bugs/k5-three-clocks-forward.md#believing-wall-clocks-for-less). Every real power cut then left the time late. |
| Let an object that was written under a late time run behind, a tenth fast | On paper only. After an outage of three days, a hall's `now()` would be wrong for a month, to save ten minutes of holds. |
| Put off the timers that were set while the time was late | On paper only. An app also stores `now() + ttl` in its own rows and tells its clients, and no runtime can move those. |
| Refuse turns that set timers during any dispute | On paper only. A failed time server would stop a sale, where the running clocks prove the time right. |
| Wait after every power cut | Right in every run, but no cluster would return unattended. |
| **Wait only if clocks contradict the time** | Built. An ordinary power cut, with one wrong clock at most, needs nobody. |

The rule is `cluster_clock/doubts.rs`. It replaces the last step of a start, which counted an outage as nothing and served with a time that it knew to be doubtful.

## Wrong guesses

- At first any two clocks could dissent. That failed three stories in which two clocks are a day or more fast, which must do no harm. Such a clock could not prove the outage, so it now has no say against it either.
- At first a clock that had been fast dissented if it seemed slow after its old error was taken off. The seeded model then waited with five right clocks, two of them mended by the reboot. Such a clock now dissents only if it does with and without the correction.
- I meant a lone keeper to be overruled if wall clocks and another metro's clock agree against it. But that metro may have followed the same jump. It only waits.
- I expected waiting to cure one paused machine beside four that reboot. Seed 63 of the model paused it for under 10 s, which is no contradiction. The others now start from their wall clocks if those are within 10 s of a lone keeper, since steering would go there anyway.

## What it costs

No request's path changed. These runs used to serve with the right time, and now wait until the clocks are mended or `roost accept-time` is run:

- every machine reboots, and two clocks are over 10 s out on one side, within what an outage of up to a day could explain;
- all machines, or all but one, reboot while most wall clocks are far ahead;
- a metro reboots, and the only other metro's time is far ahead.

An outage of over a day already needed that command, and now serves nothing before it. Stories that asserted service in those runs now assert the wait, and then the same outcome as before.

## What is left

Four or five clocks that are wrong alike, in a power cut of every machine in reach, are an ordinary outage of another length. Only waiting after every power cut is safe in both runs.
A wait of bounded length is not: the time stays early by the jump, so every timer that spans the outage rings early, however long the wait.

Clocks within 10 s of each other count as agreeing, so with fewer than three right ones the time can start that late.

## Tests

`three_fast_clocks_after_a_power_cut_free_no_seat` and its neighbours in `kept_time.rs`, the stories in `outage_lengths.rs`, and the model's `leaders_are_on_time_with_two_wrong_clocks_and_one_paused_machine_whoever_reboots`, which had been narrowed.
Seven of them were expected failures. The simulator no longer excuses an uncounted outage after three wrong clocks, nor over 10 s of lateness while two clocks are right.

## What a model tester found in it

| Find | Cause | Fix |
|---|---|---|
| With a sixth machine that booted late, three fast clocks freed a seat again | A shard that was only partly heard had one dissenter, and any shard's agreement was enough | Only a shard that is heard whole can agree |
| Two slow clocks of the last three were believed | The one right clock was a lone dissenter | Beside a lost member, one dissenter is enough |
| A metro with five fast clocks followed them beside one with five right ones | We had argued that five clocks are like an ordinary outage. That holds for one metro only | Most of the other metros' wall clocks can dissent too |
| After 25 hours off, a metro that returned alone could never serve | `roost accept-time` needed all nodes but two | With fewer, it orders only the nodes that have no time yet |

The three stories failed before their fixes. `a_metro_that_returns_alone_after_weeks_can_be_given_the_time` was written with its fix, after the tester's script.

The full tests then showed that the rig of `roost-raft` set every wall clock to zero at each start. Six of its tests waited for the time, rightly. Its clocks now start at the true time.

The tester also left two ideas that are untried. One dissenter could be enough, at the price of an operator for any one wrong clock. And an object could refuse calls while a timer is due by the wall clocks, but not yet by the logs' end and the uptime.
That wait is bounded for each object, which we had said no wait could be. It would shut a hall for up to a hold's length after each power cut, and would not help an app that compares `now()` itself.

## Three stricter rules

We built each, and ran it against 93 stories of time. None was kept.

| Rule | What it gained | What it cost |
|---|---|---|
| One dissenting clock is enough | By reasoning, the case of exactly four wrong clocks. No known bug's story changed, since five that share a time server jump alike | `one_wrong_clock_after_a_power_cut_needs_no_operator` failed. One machine with no clock battery would keep a cluster down |
| Wait after every outage of over a minute that only wall clocks measured | None of the five known bugs of jumped or slow clocks showed: the nodes waited | `right_clocks_measure_a_power_cut_everywhere_of_up_to_a_day` and 18 others failed, most since they need a metro to follow a jump first. No cluster would return from a power cut unattended |
| Two clocks dissent if they are 125 ms ahead, and not 10 s | By reasoning, most starts that are up to 10 s late | No story failed, but simulated clocks boot exact. Real ones boot to the second, so by reasoning an ordinary power cut would wait for a time server |

So the second rule would end the three losses, and the price is an operator after every power cut. Nothing in between exists: a run with a jump and an ordinary outage of that length give the nodes the same disks, clocks and messages.
That holds for a metro that reboots beside one that has followed the jump, too, since alone it would follow the same clocks.
