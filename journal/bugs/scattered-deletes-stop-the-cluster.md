# Scattered deletes hung every node's checkpoint

The model tester of endurance found it, on one node of [an on-sale that collapsed](../an-hour-at-peak.md), and traced it.

**How it showed.** With the backup on, every other seat of two million was released. Each node's next checkpoint read over 780 GB from a store of 300 MB. After 120 s all five said that their disks were hung, and no shard served. A restart began the same checkpoint again.

## The reads

**Cause.** A seek loads the block of a run's next entry, however far off that is, and no cache holds a large block. A checkpoint sought twice for one tombstone in 16, to find long stretches of them. In a run with no later row, the next entry was an old summary of 16 MB.

Tests that count bytes showed the same mistake in clearing small ranges and in cutting stretches out. By reading, a lookup of an absent key that passed a table's filters made it too. Any large row does as well as a summary.

| In a store of 8.7 MB, with two entries of 2 MiB | Read before |
|---|---|
| 20,000 scattered deletes, and the two are summaries | 5.0 GB |
| The same, and they are rows | 8.7 GB |
| 200 stretches of 100 deletes | 3.3 GB |
| 400 small cleared ranges | 1.3 GB |

**Fix.** Each step of a checkpoint makes one `RunsPass`, which keeps its place in every run from one range to the next, and opens an extent only to take an entry. A table with a large block remembers the last gap that a lookup fell into. A checkpoint also drops the large summaries before it.
The tests hold each case to twelve times the store.

We considered bounding each search by the tombstone's space, and did not try it: a large row of the same object would still be loaded each time.

**What is left.** A cut still loads a large block a few times for each hole that has an entry in that very block. A block has 4 KiB of other entries at most.

## Standing aside

**Cause.** A node judged a checkpoint by its age. But what makes one member's slow, such as the same deletes or the same overload, makes them all slow. The second rule, for writes held up for 10 s, had that flaw too: in one collapse of the release it silenced nodes 15 times.

**Fix.** The store's thread notes its `Headway`, and both rules ask how long the checkpoint has stood still.

That alone would have lost two things. A leader with a crawling disk would have refused writes for ever, so after 10 s it now limps, and hands its shards to any member that does not. And a follower cannot refuse entries, so it still stands aside once eight checkpoints' worth wait, which its own writers cannot cause.
By reasoning, three members that are all much slower than their leaders can therefore still stop a shard until a checkpoint ends.

## Merges

Collapsed stores had six to eight unfinished merges, since any four new runs went ahead of the one that had begun. They now go ahead only if they are under a third of what it has left.
The tester also noted that cleaning waits for merges. We left that: merges drop dead rows too, and on a tight disk cleaning goes first.

## Afterwards

With the tester's script, each node now reads 2 GB in all, and no write fails. We also killed five nodes of 0.3.0 in that checkpoint, once they had read 37 to 100 GB.
The new build served from their folders after 4 s, with the same counts, and no write failed in the next two minutes.

**Cost.** A lookup in a table with a row of over 16 KiB copies its key and takes a lock. We did not time it.

**Tests.** `disk/store/tests/reads.rs`, `merges_that_fall_behind_are_finished_and_not_overtaken_again_and_again`, `nodes_whose_checkpoints_all_take_minutes_go_on_serving` and `the_one_node_whose_checkpoint_crawls_gives_up_the_lead_and_stands_aside_once_it_is_outrun`.

## Three slow members

A second model showed it: `known_bug_a_shard_serves_though_the_checkpoints_of_three_followers_crawl`. Every commit needs one of the three to hold more in memory, so writes must wait for a checkpoint or end those nodes.
Leaders could hold writes before the three fall silent. But a leader that has no room starts no read either, so that would gain little until reads may pass waiting writes. It was not built.
