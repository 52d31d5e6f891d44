# An object's time went back after a turn that stored nothing

**Fixed.** The fix below left [three cases](#what-is-left), and was replaced by [storing the time](../an-operators-word.md#storing-the-time-that-a-call-has-read).

**Who found it.** A model tester that checked a record of clients' requests against the promises, on real processes.

**How it showed.** One wall clock of five was 100 ms fast. An auction refused a bid as too late, moved to another site, and took a later bid at a time before its close. A drain did the same, and so did putting the clock right.

**Cause.** A turn's time was the later of the node's time and that of the object's last write. A node follows its own wall clock within 250 ms. A call with no key that refuses, or only returns something, writes nothing, so its time was kept nowhere.

## The fix

| The time could go back when | Now |
|---|---|
| The node's time is steered or set back | An instance keeps the time of its last writing turn. |
| The instance is dropped, as an unborn one is after each call | The leader keeps the latest time that it has had, and each new instance starts from that. |
| The leader changes | The new one starts from the latest time that it has heard of any member in the last 2 s. Every message between members already bears that. |
| The object moves | Its header always takes its time along. The time of its last write goes too, so a move puts off no expiry. |

| Option | Why not |
|---|---|
| Store the time of every writing turn | Exact. But each refusal would be a synced write, and in a sale most calls are refusals. It would also register every id that was only asked. |
| Raise the header's time in memory | That time also stands for the last write, and says when an empty object retires. Refusals would put that off. |
| One time for the node that never goes back, raised by every peer's | One fast follower would then move every object's time in steps, with no change of leader. |
| A new leader waits 250 ms | A drain would stall each shard for as long, and wide shards' members can differ by more. |

**Cost.** Nothing is stored or sent. After such a change an object's time stands still for the difference, which is 250 ms at most within a metro. A new leader adds 3 ms for rounding.

**A wrong guess.** The first stories of a move and a drain passed without the fix. A simulated node did not follow a clock that was stepped to 200 ms, and then the story did not ask again once the node had followed one of 100 ms. They now check that it has.

**Tests.** `shown_times.rs` among the stories. Without their parts of the fix, the time went back by 81 ms in a move, 92 in a handover, 96 as the clock was put right, and 6 s in an accepted jump back.

## An object that had left memory

After an accepted jump back, it ran on from its last write, and not from a later turn that stored nothing.

A call with no key that is refused, or that read the time, now stores the object's time if the stored one is over 250 ms old. A keyed call always did.
That costs an object four small writes a second at most, and none on a shard that is short of room. Its version and its expiry stay as they were. The test is `so_does_an_object_that_has_been_idle`.

We did not store the shard's time at the jump, to start every older object from that. After a mistaken jump of a month, all objects would then be ahead for ten months.

## What is left

- After an accepted jump back, an object that has left memory can go back by those 250 ms, or to its last write if its shard was short of room. An id with no data goes back by the whole jump: `known_bug_so_does_an_id_with_no_data`.
  It has no row, so it is the same as an id that nobody has asked. Those must have the new time, or the jump would mend nothing. A row for each id that was only asked would have no bound.
- An id with no data takes no time along when it retires to its registrar, or when its slot moves. To try: a time in those two records.
- A leader whose clock is put right, and which hands over before its time has caught up, passes on only the new time. To try: have the handover's last message bear the leader's latest.

The last two are reasoned, and have no story.
