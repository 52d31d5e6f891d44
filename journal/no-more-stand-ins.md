# No more stand-ins

## The problem

[Stand-ins](stand-ins.md) never act with one node a site. They caused six bugs, one of them an export that lacked acknowledged data. And for a second after a third whole
member was lost, a shard [answered writes on two whole copies](bugs/K2-two-whole-copies.md).

## Options

| Option | Verdict |
|---|---|
| Keep them | That second is the time that a loss takes to notice, so it would stay. |
| Delete all of it | A leader of 0.2.0 can start one during a rolling upgrade, and a folder may hold one. Its log may be a write's third copy. |
| Start them until `finish-upgrade` | The flaw would stay on upgraded nodes for no gain. |
| **Start none, and take over those that exist** | The follower's side and the rules on backed entries stay. |

Those rules still guard data, and a test of them needs a stand-in. So the code that chooses one is kept in `old_leaders.rs`, which only simulations turn on. Stories turn it off
midway, as an upgrade would. The rule that kept stand-ins from interrupting a repair is deleted.

## The cost

Simulated, with two nodes a site, a small shard, and a write every 20 ms: `measure_writes_with_and_without_stand_ins`, one seed. A write takes 3 ms when all is well,
and 77 ms at the median while it needs a distant member.

| Loss | Writes are slow, with stand-ins | Without |
|---|---|---|
| One machine, in a metro of three sites | 0.9 s | 12.9 s |
| A site and a machine, in a metro of four | 1.7 s | 14.1 s |

A larger shard adds the time of its copy. With one node a site, or with three near members left, nothing changes.
