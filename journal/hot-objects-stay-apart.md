# Hot objects move apart once, and stay apart

## The problem

[Parting hot objects](hot-objects-apart.md) was meant to end by itself, since each move evens things out. Model testers showed five ways in which it did not:
[a bounce](bugs/hot-objects-bounce.md), [noise](bugs/equal-hot-objects-never-settle.md), [a dead site](bugs/hot-objects-pile-up-in-a-dead-site.md), [a reunion](bugs/parted-objects-meet-again.md) and [refuges](bugs/refuges-undo-balance.md).
No story had seen them. The simulator's handlers took no time that the core could see, so an object needed 16,000 calls a second to be hot, and no story ran for long.

## The rules now

| | |
|---|---|
| Heat | Smoothed over a second, and counted against the shard's leader and its runner. Any object with over 1.6% of a thread counts, and one with 10% may move |
| Within a site | A move evens out two threads, or two nodes of the site. It never goes to a hotter thread. Nodes of different sites are evened out by handovers |
| Overload | A thread that is behind for most of a second gives an object to any clearly cooler one, with no ration. If the site has none, the next best site of the metro takes it. It comes back only to a thread with no hot object |
| Rest | 0.1 s after any move, doubled by each move of the last two minutes that neither followed users nor obeyed an order |

Deleted: sending objects to other sites from a node's heat of 0.35, the 1 ms that this might cost, and a rush's choice of site by its id. [None had a measured gain](rough-at-full-size.md#the-changes).

## What each part gains

In the stories of `hot_threads.rs`, with one part switched off at a time. Each has one seed.

| Without | Then | With it |
|---|---|---|
| Any of them | Equal objects move 288 times in 10 s. 7 of 12 generated metros never rest, move too often, or leave a thread overloaded | None, and none of 100 |
| Smoothing | Equal objects move 19 times in 10 s | None |
| Booking to the leader | Four hot shards end three to one on two refuges. In a site that has handed a shard over, 2,065 calls fail in 5 s | Two and two, and none |
| Other sites for an overloaded thread | Seven objects of 0.7 stay on four threads, and 6,277 calls fail in 5 s | Seven threads, and none |
| Lifting the ration for it | Two logs of 12 MB stay on it | They part |
| Choosing a shard on arrival | Parted objects meet again | They do not |
| The rest | No story changes. It is there for rules that disagree in ways that we have not found | |

## Wrong guesses

- That the moves of a generated metro end within 6 s. A lost gateway changes the demand, and objects then settle once, up to 12 s later. So the test waits for four still seconds, and bounds the moves.
- That a site's objects should even out whichever nodes lead its shards. In a model of Amsterdam they then chased the refuges, with five moves where handovers would do.

## Options that were not taken

- **No moves to other sites at all.** A site with one node has four shards, so a fifth full thread's work would be refused for good, beside idle neighbours. The sign is the one that closes gateways' windows, and not heat, since heat cannot pass 1 and underrates cheap calls.
- **No settling for 30 s after a move for heat.** A sale is parted after 0.1 s and settles after 1.2 s, so one that was born in the wrong metro would stay there for its whole opening.
- **Counting rest in the object's header.** Its one count also slows following, and its encoding is fixed. The list of past moves already has the times and reasons.

## What is left

- Many objects that are not hot can overload one shard, if their ids happen to hash to it. They could leave as hot ones do, but nothing would keep them from settling back.
- A thread counts as overloaded for up to 0.7 s after its relief, so it can give away one object more than it had to.
- A node takes its neighbours to have a thread for each shard, unless it has only one itself. Mixed machines were not tried.
