# A dozen busy objects get their shard's quiet objects refused

**Who found it.** A model tester, on real processes. 0.5.0 has it too.

**How it showed.** Halls of one shard shared a crowd of six times what it could serve. With 12 halls, 54% of the quiet objects' calls got 429, and with 24, 95%. With one hall, none did.

**Cause.** [The places that pass a full window](stuck-calls-shut-out-neighbours.md) went to the first four objects that had no held call. A hall whose held calls had just been shed had none, and called forty times as often as a quiet object. So halls took each place.
Four halls whose calls were stuck behind their timers did the same.

**Fix.** While a shard is behind, a gateway counts each object's calls, and halves the counts each second. An object with passing calls counts against a caller only by the ratio of their counts, up to 1.
So 24 halls are together about half of one rival to a quiet object, and each is a whole one to another hall.

| Option | |
|---|---|
| Let no object pass that has lately had a call held or shed | A quiet object that was unlucky once would be treated as a hall, and would stay unlucky |
| Separate places for busy and for quiet objects | It needs a threshold. All look quiet as a window opens, so stuck halls would keep the quiet places |
| Ignore objects that are much busier than the caller | A flood that brings a burst for each of many objects would pass without bound. With ratios, bursts of eight get eight times the places |

**Cost.** One count for each call to a shard that is behind, and up to 16 comparisons for one that asks to pass. A calm shard pays nothing.

**What is left.** Four objects with slow calls still take the places of one that is called as often as they are, since a gateway cannot tell them from a flood over many objects.
So with 24 halls on a starved machine, 2% of the quiet calls were still refused in two runs, where 93% were without the fix. The fewer calls a gateway has, the less it can tell.

**Tests.** `dozens_of_objects_that_share_a_crowd_leave_their_neighbours_their_calls` in `stories/windows.rs`, where 261 of 300 were refused, and the unit tests in `places.rs`.
