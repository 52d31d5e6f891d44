**Open.** After a recovery that lost writes, an id can have two owners.

**Who found it.** A model tester, on real processes with two metros.

**How it shows.** One metro comes back with three old disks, which is beyond the promise, and is recovered without a node that has newer entries. Six seconds later a node of the other metro stopped, since an object "arrived at a shard that has it".
An export from the continuous backup had eight objects twice. In a second run three nodes of the healthy metro stopped so, and in a third the rewound metro's backup was stuck for the minute that was left.

**Cause.** The rewound shards forget births and moves that the other metro has committed. The channel between shards rests on no committed entry ever being lost.

**A fix.** None is built. Two shards can see from their channel's numbers that one has gone back, as the backup's reader already does. The one that went back should then stop serving.

**Test.** None.
