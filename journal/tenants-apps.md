# Tenants' apps

## The problem

After [deploys](deploys.md) worked, a second team still could not be let in. Its token reached every compiled-in class, and so Larkspur's payment effect with the node's key. It needed an admin's token to deploy.
Its loops could take all of a node's CPU time, and a release of its that one node could not load stopped everybody's next deploy there. A newcomer's `cart` was refused, since the stock binary has one.

## Who may use what is compiled in

| Default for a new tenant | |
|---|---|
| Open, as in 0.2.0 | No script breaks, and the hole stays for everyone who has not read of the option |
| Open until it deploys an app | A team that never deploys keeps the key, and a first deploy would take an old tenant's sale down |
| Classes open, effects closed | Routes read the node's environment too, and a checkout whose payment never runs fails late and obscurely |
| **Closed** | Chosen. The 403 names the command. Existing tenants stay open |

The gateway refuses the call. The owner needs no second rule: such an object gets a release with no classes, which the core already treats as a build that lacks the class. So timers and effects wait, and nothing expires.

## One tenant's release holds up no other

A node used to load all releases and then switch. Now it switches as soon as it hears, and a tenant whose release is not loaded gets that same empty release. A row for each tenant in each shard was the other way, and would have
cost a channel record for each tenant too. The core needed one addition, a local revision, since a release can now arrive with no new deploy number.

## A compiled-in name

| Option | |
|---|---|
| The app's class simply wins | It reads the compiled-in class's rows under another record of shapes, and a deploy of `seatmap` ends a sale |
| Store deployed classes under other names | Every command, message, export and block would have to translate |
| Mark each object with the kind of code that wrote it | Nothing is misread, but the deploy still takes every existing cart out of reach, silently |
| **Ask, wait for every node, look for objects, grant** | Chosen. It needs every node once, and two listings |

Every node is needed because compiled-in classes do not wait for deploy numbers, and making them wait would stall the on-sale at each deploy. A new tenant gets all the names as it is added, when there is nothing to list.

## The deployer

The commands sent the whole list of changes to every node, which only an admin may do. They now ask one node to record the change, and each other node reads the ledger. A deployer's copy of the configuration has only its own tenant.
A tenant's own key cannot sign the role: such keys often belong to a login service, and the right is the operator's to give.

## The CPU quota

Time is charged after a run, since nobody knows it before. Refusing at the gateway would have been simplest, but the cost falls on the owner, and a timer that sets itself would escape. So the owner refuses requests, and hands
other turns to a thread that keeps to the quota's pace. That thread waits only for the debt that it found, or requests would take every new microsecond first. An effect waits before it begins and never halfway, when it may have charged a card.

## Logs

The sandbox leaves lines in a thread-local, and the node takes them after the run. So a silent turn pays for one load, and the node adds the tenant and the object itself. `roost tail` polls each node and needs no new message between nodes.

## The engine and the files

Machine code is kept under the hash of its module, with a checksum. That takes the crate's one `unsafe` call. The nodes of `roost dev` share the folder under a file lock, so one compiles for ten.

A file is removed if no listed release has it and nothing has asked for it in an hour. The time is in the file's own object, so asking and removing cannot cross. Expiry with renewal was simpler, but a cluster that was off for long would lose its live release.

## Found on the way

The row for an idempotency key took its lifetime from the compiled-in classes only. So a deployed method's `keyLifetimeMs` did nothing, and a repeat after 15 minutes applied twice. No test had waited that long with a deployed class.

## Measurements

| Change | Gain |
|---|---|
| The engine and its extensions compile on two threads, and the nodes of `roost dev` share the result | A first deploy to five nodes took 2.7 to 3.8 s, and takes 1.6. The two were not timed apart |
| Machine code is kept | A restarted node listens after 0.09 s, not 1.0 to 1.4 |
| Small files are sent without asking, the last piece closes its file, and the first is fetched with the count | Twelve saves on ten nodes took 0.42 to 0.53 s, and take 0.28 to 0.42 |

The first run on 240 nodes, all on one machine, missed two targets ([figures](../docs/operations/releases.md#speed)). A profile failed, so what follows is from reading. Each node passes a change to every linked peer at once, so each hears it up to 239 times,
and each copy was parsed on the driver and then applied to a copy of the whole configuration. Repeats are now passed over. Each node also writes its configuration whole, which is 1 MB there, and for a first deploy fetches the engine from a few owners, as base64.

The outside checker of [deploys](deploys.md#what-an-outside-test-found) passed again in all three modes, with 75,000 answers, 61 commands and 20 faults.

## What a model tester found

No tenant reached another in 45 tries. But setting one quota silently lifted the other, since the command replaced both. And with a deployer's token `roost backup status` said that no backup was running: the command could read the
configuration, and took each node's 403 for silence. Only the app's commands now accept that view.
