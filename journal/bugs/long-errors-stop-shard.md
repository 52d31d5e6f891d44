# One long error stopped a shard for good

Reports: `tenant/long-effect-errors-stop-shard` and `edge-leads/long-refusal-stops-shard`, found by the model testers of tenants' code and of the edge's leads.
This also closes the lead about oversized answers that are kept for unkeyed attempts.

## How it showed

Seven effect errors of 8 MiB on one object, or one refusal or panic of 74 MB, and `roost status` said that 19 of 20 shards serve. Every object of that shard
got 503, also after a restart of all nodes. No log line named the cause.

## Cause

Results had a limit, and failures had none. They were stored whole: under a key, with a timer, in a reply, and in the one row that keeps an object's last eight
failed effects. The entry passed a link's 64 MiB, so its leader could never send it. After a restart that node had the longest log and won again, or its
successor ran the same work and made the same entry.

An attempt's size counted its result but not its refusal. So unkeyed refusals did not count towards a full entry, or towards a chunk of a move.

## Fix

1. `Failure::within_limits` cuts every text to 64 KiB, wherever tenant code ends. The core applies it again to an effect's result, which an older node may have sent.
2. The row of failed effects keeps 1 KiB of each, and cuts those that it already holds.
3. A leader whose open entry passes 63 MiB steps down, logs an error and logs no entry. No known input reaches this now.
4. A node that starts with an uncommitted entry of over 64 MiB drops it and all after it. No other member can have them.
5. An attempt's size counts its refusal.

Binaries of d031bd6 were made to stop a shard by a timer, by a reply and by effects, and were then replaced, all at once and one by one. In all six cases the shard
served within about a second of the last start, and a stuck callback ran once. Until the last old node is gone, it may take over and get stuck again.
The first rolling run seemed to fail. Its script had started a node while the old process still held the data folder, so that node had exited.

## Tests

- `roost-sim`, `long_errors`: a key, a timer, a reply and nine effects.
- `roost-raft`, `large_entries`: the step down, and the start from such a log. The rig's links now drop what a real one would.
  The second test at first passed without the fix, since a checkpoint had left its planted entry out.
- `roost-types`: `the_size_of_an_attempt_covers_its_answer_even_if_that_is_a_refusal`.

## What was weighed and dropped

- Larger frames, so that the stuck entry commits. The last release closes a link at such a frame, so it could not have stayed in the cluster.
- Cutting to 1 KiB, as failed work does. A refusal that lists a few dozen seats is ordinary, and would have lost its end.
- Bounding alone. The node with the stuck entry has the longest log, so it can win every election.

## Cost

- A text over 64 KiB loses its end.
- A start measures each uncommitted entry. That was not measured, and is a few MiB at most on a healthy shard.
- If some new input did reach the third rule from a timer, the shard would change leaders at each try of it.
- An entry that the last release logged within some 400 KiB under 64 MiB may have been sent, so it is not dropped, though it may not fit beside other messages.
