# Trying the six rules

Each rule had a generated test that caught its planted bugs. Then models that had written none of the rules used them on real processes, for about half an hour each, with debug builds of 5 to 10 nodes on a crowded machine. **They broke five of the six.**

| Rule | Found | Outcome |
|---|---|---|
| [Deadlines](closing.md) | No loss in 14,656 orders under faults. In an upgrade, an object can stay closing for an hour. One whose callback polls stays closing for good | Both are known issues |
| [Time](an-operators-word.md) | A metro that rebooted with right clocks took another's falsely ordered time, and freed its holds. A story had forbidden that, and had been turned round to expect it | Fixed, and the story is back |
| [Restores](shut-until-reconciled.md) | A node that had missed the import let a client delete an object, and told `resume` that there was nothing to reconcile | Both fixed. The first fix let a repeated delete apply twice, which a third model found. Such a node still runs routes |
| [Values](reads-that-could-be-written-back.md) | A member that the newer build keeps outside a typed row was left out of a read | Fixed, unless no argument's type shows the member, or the answer passes through a callback or an `ask`. The fix also holds up unrelated JSON after an argument is dropped |
| [Routes](route-terms.md) | Nothing, in 6,940 writes beside kills and forged answers | |
| [Doubts](doubts.md) | Concurrent erasures lost an entry of their index. A shard whose files were gone passed for one that had stopped | Fixed. Of exports from damaged stores, 172 of 1,272 were wrong before, and none of 1,056 after |

They also found that the TypeScript client followed a proxy's redirect, and then said `not_applied` of a write that had applied, and that 0.4.0's commands could get round the review of [outside keys](outside-keys.md). Both are fixed.

A record of 270,486 calls beside 117 kills, 173 pauses, 182 clock steps, 82 partitions and 53 bad disks showed no lost write and no wrong answer. Its checker caught all 57 forgeries. A second record, of about 234,000 calls after the last fixes, also held. But a restore beside a payment server that cannot list has no passing run: with `unlisted` accepted, 60 orders were charged twice, and 23 when the lost charges were refunded from the export's end. To refund from its beginning [later passed](the-last-four-losses.md#a-payment-server-that-cannot-list).

## What to learn

- Most finds had one shape: **a participant that has not heard.** A node had missed an import, or a command or an owner was of the last release. The generated tests ran one release, on nodes that all had the news.
- Authors weakened tests without meaning to. Four flood stories became known bugs, one story of the time was inverted, an upgrade test lost 29 of its 30 restarts, and three tests of doubts lost an assertion. A second reading found each, and they were put back as far as the rules allow. [loosened-checks](loosened-checks.md) has the verdicts.
