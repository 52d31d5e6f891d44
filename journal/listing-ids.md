# Listing ids by their prefix

Some of this describes `d0b1fbd1`, whose changes for speed [were not kept](work-that-was-not-kept.md).

## The problem

`roost list` took no prefix and no server's token, so a sales report listed all 5,318 objects and used grep. The command asks each node itself, which an app's server cannot do.

## Where to read

| Option | Verdict |
|---|---|
| The directory, as `roost list` does | Each id is there once, but sorted within its slot. A prefix costs a seek in each of up to 245,760 slots, on every page |
| An index of ids, kept by births | A second write on the main job's path |
| **Each shard's own objects, which are sorted by key, merged at the gateway** | Built. One seek a shard, and the cursor is just the last id |

Shards are read at different moments, so an object can leave one that is read late for one that was read early. But it leaves a pointer for 60 s, and a page takes under 5 s. So pointers count as candidates, and each is asked whether it exists.
A newborn leaves its registrar with no pointer. So a first round asks every shard for its departures, and it also finds the leaders. Asking each shard for a whole page would read 40 times too much on ten sites, so each gets twice an even share, and only those that hold the page back are asked again.

## How a gateway asks

An `Operation` would have reused the gateway's retries, but would read disk on the thread that runs turns. So nodes got *errands*: a question and an answer between their tasks, on the links and beside the core. They take none of the core's detours,
so one cut link once stopped every listing at both its ends. Now a node that is silent for 500 ms is also asked through one that has answered.

## Times

`roost dev`, with 70 ms between its metros, on the optimised test profile and a busy machine. One run each.

| | 16 objects | 1,000,011 |
|---|---|---|
| Ten ids by prefix, over HTTP | 0.19 s | 0.24 s |
| The same by `roost list CLASS --prefix` | 0.33 s | 0.28 s |
| The same with no class, by reading the directory | 0.34 s | 6.3 s |
| A page of 1,000, and of 10,000 | | 0.28 s, 0.43 to 0.48 s |
| Every id, by the TypeScript client | | 47 s |
| `export`, and `export --plain` (2,000,010 lines) | 0.54 s, 0.53 s | 34 s, 28 s |
| The console's view of a list of a million rows | | 0.06 s |

The third row was the worst, so a prefix with no class now lists each class by pages too. The floor for a page is two round trips, 0.14 s. `roost get` refused that list, as over 16 MiB in one answer. It now reads pages of one view, which the leader keeps for 30 s. Starting again whenever the version changed would never end on a busy object. Nothing was timed on more than ten nodes.
