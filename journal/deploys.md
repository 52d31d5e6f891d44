# Deploying to a running cluster

Some of this describes `d0b1fbd1`, whose changes for speed [were not kept](work-that-was-not-kept.md).

## The problem

A change of one line took a rolling restart: four steps on each of 240 nodes, as root. The [sandbox](sandbox.md) can load an app in
milliseconds, so what was left was to get the code to every node and to switch safely. Nodes cannot all switch at one instant. So an
object could answer with the new code, fail over or move to a node that has yet to switch, and then answer with the old code.

## Never going back

The options were weighed by reading the code. Only the last was built.

| Option | Why not |
|---|---|
| Rely on links, which tell configuration news ahead of any message | News counts once it is heard, but is passed on only once it is saved. A relay or a crash between the two loses the order. The simulator has no configuration, so it could not check this |
| Stamp each object's header at its first write under a deploy | Reads and refusals write nothing, so they could go back. Stamping them would cost a write for each object |
| A number in every message between shards, as the export's epoch has | It changes the encoding of each message, which must wait for a wire version, and costs bytes for ever |
| **One row in each shard, and one record in each channel** | Chosen |

A leader writes its node's deploy number to the row before any turn under it, and answers wait for that entry. A channel sends a `Deploy` record ahead of
its next record, once for each peer and deploy. Births, moves, messages and slots all travel by channel, so one rule covers them. A leader whose node
is below the row treats the class as missing, which the core already handled for rolling upgrades: calls are sent again, and timers wait.

Each of the three parts has a planted bug that a story catches (`stories/deploys.rs`). The first version of the story for the third passed with its bug in:
on slow disks, a read took 69 ms even without the wait. It now hangs the disks.

The compiled-in path gains a few loads of one atomic number for each call, and a comparison for each use of an instance. In a profile of the on-sale the new
functions had 38 of 23,000 samples, or 0.2%. The builds before and after were not timed side by side.

## Where things are kept

- **Files are objects,** named by their hash, in pieces of 96 KiB. They get five copies, repair and regional snapshot copies with no new code, and the
  engine is stored once.
- **The ledger has one change for each deploy.** The first design also recorded a staging step. The command must ask every node anyway, to learn that the release loads, so
  it asks them directly, and a refused release leaves no trace in the configuration. A description is recorded only if it changes the record of shapes.
- **Everything is by tenant:** the record of shapes, the releases and the lookup of a class. The number is the cluster's, so that a shard needs only one row. [Tenants' apps](tenants-apps.md) has how they are kept apart.

## Secrets

They are an object of Roost's own, which exports skip, and the ledger records only that they have changed. In the ledger they would be in every node's configuration for ever.
A change counts as a deploy, so work that failed for want of a key is tried again at once. They are not sealed: nodes share no key, and one that all had would lie on the same disks.

A handler finds them in a thread-local that is set around each poll. So one loaded release serves any tenant, and Rust effects get them with no change of signature. The price is that a
task which a Rust handler spawns has none.

## Smaller choices

- **Expiry.** Compiled-in classes shorten lives only once all nodes agree on the span. Deployed ones use the older rule, by which an object keeps its writer's span. It needs no
  agreement, and a deploy that is rolled back deletes nothing that it did not write.
- **A rollback pops a stack.** If it were one more deploy, a second rollback would bring the bad release back.
- **A majority must load a release.** Requiring all would let one node that is cut off block an urgent fix. With only a few, most objects would wait. [Metros that are down](bugs/deploy-needs-half-the-nodes.md) do not count.
- **A restart compiles the engine before it listens,** so that it never leads a shard that it cannot serve. Its machine code was [later kept on disk](tenants-apps.md#the-engine-and-the-files).
- **wasmtime is behind a feature,** so a tenant's own Rust binary builds no slower than before.
- **The SDK is copied into each new app.** It is not published, and a copy always matches the command that made it.
- **`fetch` has no pool.** The guard checks the very addresses that are dialled, and a second answer on an old connection cannot pass for the next request's.

## What a deploy costs the calls around it

With eight deploys in a run of 6 s, the p99 of near writes rose from 8.0, 8.2 and 12.0 ms to 15.7, 15.5 and 15.9. A profile of deploys alone showed the serving threads copying,
dropping and encoding the configuration, which holds every build's description. Reading the code showed that each change also recomputed the compiled-in app's gaps, and ran every watch again.

So copies now share their facts, a deploy leaves compiled-in gaps and watches alone, and the configuration is encoded on another thread. The same runs then gave 17.4, 19.8 and 13.6 ms, against
10.4, 11.0 and 10.4 with no deploy: **no gain that the noise would show.** The guess had been wrong, or at least not the main cause. The generator was late for up to 1.7% of writes, because Node.js and esbuild ran on
the same eight cores. With the command on other cores, runs with and without deploys cannot be told apart ([figures](../docs/operations/releases.md#speed)). The changes stayed, since the work that they remove grows with the app and with
the number of watches. The first deploy still doubles the p99 here, where five nodes compile on eight cores.

The compiling thread first had a niceness of 10. On a machine with a load of 130, ten nodes then took 81 s to load their first release. It now has 5.

## What an outside test found

A model that wrote none of this built a seat map from the manual, and recorded 48 clients of it on five and ten nodes. Six runs had 162,000 answers, 185 deploys and rollbacks, 876 moves and 69 faults,
among them kills of every node with one disk lost. No seat was sold twice, no acknowledged write was lost, and no owner went back. In the two runs without faults no call failed. It found these:

- **A watch outlived its user's right.** It was authorised once, which sufficed while rights changed only with a restart. Now a user's watch of a deployed class is authorised again at its first news under each deploy.
  Closing the whole socket would have been simpler, but would end its other watches.
- **A key of several lines reached the log** inside an object, since `console` writes JSON and the search was for the raw value.
- **A deployed `GET /` was accepted and never ran,** since compiled-in routes came first. Refusing the release would leave an app no home page on the stock binary, so the deployed route now wins. Routes share no data, as classes of one name would.
- **Ending a trial can stop paid seats** whose rows have the trial's member, and nothing said so. The commands now list what the release lacks.
- **Still open: a copy does not know its shard's deploy number.** In three of the four runs with faults, a watch on a node that had just restarted showed the owner's new answer, then its own copy's under the old release, and then the new one.
  Hiding copies while a node lacks a deploy would send every watch to its owner at every deploy. The sound fix is a number in each answer and each copy.

## Deploying to 240 nodes

With 240 nodes on one machine, a first deploy took 5.7 to 8.5 s, and near writes had a p99 of 200 to 370 ms during any. On a machine that was also busy, one failed: the files' owners shed the reads of 240 nodes.
A profile of 30 nodes and their counters showed this:

| Cost | Change |
|---|---|
| Every node read every file from its owner, in base64: 22 calls for the engine. They were snapshot reads, most of which were passed on, and their large answers were hedged | One holder in each region reads the object. The others get plain bytes from it, at the priority of bulk. Turns for each node fell from 22 to 5.5 for a first deploy, and from 5 to 1.2 for a later one |
| Every node called the ledger when the command asked whether it had switched | It first gives its peers 0.4 s to tell it |
| Each file was synced, with its folder, and the whole charter was written and synced | Files are checked by their hash, so they need no sync. The charter is [appended to](large-clusters.md#appending-to-the-charter) |
| The engine's files were read and hashed twice for each deploy: 2.5 ms | Not while that engine is loaded |
| The engine was rewritten just to find the name of its machine code: 48 ms, also at each start | The name is a hash of the module and of the rewriter's source |
| The image's 2 MiB of free heap were copied, with a fault for each page | Only what was written is copied |
| Loading (11 ms) and compiling (3.2 s on two threads) ran at a niceness of 5 | They run in the idle class while they get on there |

The changes were not timed one by one. Together, on a quiet 32-core machine, with one run of each build (`292d6b5f` and `d0d3ee79`, which differ in other ways too):

| 240 nodes | Before | After |
|---|---|---|
| The first deploy, with no load | 7.3 s | 3.1 s |
| Each node's CPU time meanwhile, with its idling | 367 ms | 108 ms |
| A later deploy | 1.6 and 1.7 s | 1.1 and 1.2 s |
| Each node's CPU time meanwhile | 151 and 161 ms | 68 and 75 ms |

[The manual](../docs/operations/releases.md#speed) has the run under load, in which **near writes still miss 10 ms**. All nodes load at one moment and switch at another, which fills a machine that they share: the generator itself ran 4 to 8 ms late.
Staggering the loads would help only that case, and would slow every real deploy, so it was not built. Nor was compiling on more threads, which needs a new dependency.

A node that has missed a deploy reads the objects itself, since calls wait for it and its holder may be frozen.

### Against workerd

CPU time of a hold in µs, summed over all server processes, on the same machine. `wrk` used 64 connections to one node of `one-room.json`, with one core for each node. These are the medians and ranges of three runs of 2 s, taken in turns.

| | Rust, five copies | TypeScript, five copies | workerd, one copy |
|---|---|---|---|
| One object | 56 (56 to 72) | 88 (84 to 93) | 382 (378 to 393) |
| 2,000 objects | 89 (73 to 101) | 136 (131 to 157) | 605 (515 to 775) |

So TypeScript serves 4.3 and 4.4 times what workerd does for each core, and 64 and 65% of what Rust does. The targets were three times and 60%.

### A deployer's limits

A limit at each node would be multiplied by the nodes, so a tenant's hourly allowance is an object. That costs a deployer one more write before each upload and each change.
The sandbox trusts the engine's modules, and a deployer could upload any. It can now use only those whose hashes the node knows, or that an admin has deployed for it. Burning fuel at each call would have stopped a made-up engine's recursion, but not its keeping state.

The [outside checker](#what-an-outside-test-found) passed again in all three modes once files were spread by region, with 26,000 answers, 48 commands and 18 faults.
