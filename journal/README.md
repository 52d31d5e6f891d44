# Journal

Why Roost is built as it is: each entry has a problem, the options, what was measured and what went wrong.
Entries describe their own day. The present is in [docs/](../docs). The readings and reviews that they mention were done by models.

| Entry | Decides |
|---|---|
| **Objects** | |
| [rows-not-objects](rows-not-objects.md) | A shard replicates rows, and an object is never loaded |
| [birth](birth.md) | The registrar runs an object's first write |
| [reservations](reservations.md) | A first touch that writes nothing takes the id to its caller, as an empty object |
| [once-only](once-only.md) | Stamps and one horizon make a write apply once; messages go a batch at a time |
| [background](background.md) | One budget for background work; keys go by the generation; lapsed holds are counted first and removed later |
| [clocks](clocks.md) | Only a quorum of clocks sets the time; objects that are ahead run slow; leases on an unslewed clock |
| [placement](placement.md) | Place by the whole cost, follow a rush at once, and sit out swings: the policies against hindsight |
| [regional-copies](regional-copies.md) | Each region is sent the shared objects of the classes that it reads, with one proof for a shard |
| [copies-that-pay](copies-that-pay.md) | What keeping copies costs a driver in a large cluster, two cuts, and the redesign that is still needed |
| [copies-off-the-driver](copies-off-the-driver.md) | Snapshot copies get a thread, rest when nothing changes, and leave hot reads to followers |
| [copies-in-memory](copies-in-memory.md) | Copies get a share of the memory, and quiet ones give way |
| [snapshot-feed](snapshot-feed.md) | Snapshot copies are pushed to, and a version is their only position |
| **Replication and storage** | |
| [consensus](consensus.md) | A Raft of our own, and what it costs beside the `raft` crate |
| [leases-and-handover](leases-and-handover.md) | Lease lengths, the order of succession, and a handover that cannot abort |
| [short-promises](short-promises.md) | Failover in a quarter of a second, and coming back after a cut |
| [limping](limping.md) | Who judges a leader that limps, and by what |
| [starved-leaders](starved-leaders.md) | Which neighbour has time for a shard, when every driver is always running |
| [two-followers-first](two-followers-first.md) | Entries go to two followers first, not all four |
| [three-hops](three-hops.md) | Followers tell the gateway of a commit: the rules, why they are safe, and what they cost |
| [reads-in-three-hops](reads-in-three-hops.md) | Followers answer a roll call to the gateway |
| [write-ahead-log](write-ahead-log.md) | The log goes by record numbers, so that files can be reused |
| [syncs-by-io-uring](syncs-by-io-uring.md) | The event loop writes the log itself, and what each part of that gains |
| [torn-sectors](torn-sectors.md) | No write touches the only copy of a synced record, and a full disk keeps its data |
| [layered-rows](layered-rows.md) | Only changes live in memory |
| [held-views](held-views.md) | Persistent trees for recent rows, and the locks that threads share |
| [store](store.md) | A merge tree, measured against a B-tree |
| [giving-space-back](giving-space-back.md) | The store lists parts of tables, measured against RocksDB |
| [copier](copier.md) | A copy streams the log beside its rows, resumes under any leader, and slows writers before it gives up |
| [rebuilding-a-node](rebuilding-a-node.md) | Copies are read on a thread of their own, a receiver's bounds, and replay a frame at a time |
| [stand-ins](stand-ins.md) | A sibling with only the log restores a near quorum, and why a write still survives two more losses |
| [no-more-stand-ins](no-more-stand-ins.md) | None is started any more, and what that costs |
| [clean-stops](clean-stops.md) | Members that stayed up vouch for one that stopped cleanly: the argument, and a model that needs each rule |
| [waivers](waivers.md) | Recovering without a node that may come back, and why that is no less safe than a fence |
| **Routing** | |
| [finding-leaders](finding-leaders.md) | Objects and leaders are found without a flood |
| [slow-links](slow-links.md) | A hedge first, then a detour, round a slow link, and what the slowest requests wait for |
| [refuges](refuges.md) | A shard is led from the next metro while a slow link splits its own; and what no leader mends |
| [paths](paths.md) | One notion of distance, and races that choose each link's next hop |
| [funnels](funnels.md) | Far requests are gathered beside their owner, not in their own region. Since [deleted](threads.md) |
| [introductions](introductions.md) | An object is introduced to the sites near it, so that their first request need not ask |
| [regional-directory](regional-directory.md) | A first request for a far object goes by its holder in the region, which has a hint |
| [wide-shards](wide-shards.md) | Registrars that outlast a metro, what they cost, and how they keep times apart |
| [neighbours](neighbours.md) | Nodes keep lists of the objects near them, which replaces witnesses and introductions |
| [full-networks](full-networks.md) | A congested node spaces its packets, and sheds nothing |
| [overload](overload.md) | Where to shed, and what one hot object can take |
| [one-rule-for-load](one-rule-for-load.md) | One shedder and one adaptive limit; a surge of plain clients, a greedy caller, and what each cost |
| [windows](windows.md) | A full node keeps its excess at the gateways, and hands shards to its neighbours |
| [many-watchers](many-watchers.md) | Watchers are woken in slices, and share one copy of each update |
| [crowds-that-watch](crowds-that-watch.md) | Read sets, a thread for watches, differences, resting copies and a beat for crowds |
| [trace-ids](trace-ids.md) | A client's id follows its request into the logs, and the alerts for latency |
| [spans](spans.md) | Not in the product: OpenTelemetry spans, and what they cost a request that is not sampled |
| [method-metrics](method-metrics.md) | Not in the product: rates, errors and times for each method, and a dashboard |
| **The node** | |
| [crowds](crowds.md) | Where a flood's time goes, a refused connection leaves hyper, and three remedies that gained nothing |
| [priorities](priorities.md) | Ranks at the door, what a refusal costs, and the longer rounds that were taken back |
| [one-flow-control](one-flow-control.md) | Four mechanisms fold into the window, and why the shard sends no number |
| [rooms-in-the-node](rooms-in-the-node.md) | Seven rooms in a fixed order, and four crates split off |
| [beside-one-release](beside-one-release.md) | Only 0.4.0 runs beside this release, and what stays for stored data |
| [use-what-exists](use-what-exists.md) | Which hand-written parts a library replaced, and which it could not |
| [outside-keys](outside-keys.md) | A tenant's key signs for users only |
| [cluster-settings](cluster-settings.md) | Lists that hold for every node, and private hosts for one tenant |
| [revoking-without-a-fence](revoking-without-a-fence.md) | A dead node's key is revoked while its disk may still be needed |
| [wire-versions](wire-versions.md) | One wire version is in force for the whole cluster, so a release works beside the next |
| [dropping-wire-4](dropping-wire-4.md) | Only the last release runs beside this one; older folders are upgraded while stopped |
| [libraries](libraries.md) | Which plumbing comes from libraries, and why the rest does not |
| [links](links.md) | Links are served ahead of clients, on one connection for each pair |
| [hung-handlers](hung-handlers.md) | A handler that hangs loses its thread, and costs no lease |
| [crashing-handlers](crashing-handlers.md) | The thread that crashes names its work, which every node then refuses |
| [membership](membership.md) | Changes to the cluster are a log of amendments, carried by the links |
| [large-clusters](large-clusters.md) | Why a new site was slow, and why idle nodes keep their links |
| [plain-hangs](plain-hangs.md) | Mute addresses, cut siblings, and removals beside a lost metro |
| [health](health.md) | A shard serves only if it can commit, and `drain` asks every member before it lets one go |
| [ordinary-plumbing](ordinary-plumbing.md) | Proxies without HTTP/2, keys that a group can read, effects that block, and partitions that look healthy |
| [backup](backup.md) | Objects are listed by their registrars, so that moves hide none, and imported a page at a time |
| [continuous-backup](continuous-backup.md) | A backup that follows the logs |
| [restores](restores.md) | An export is one cut, and a restore keeps effects' keys and raises every version |
| [one-rule-for-restores](one-rule-for-restores.md) | Work is restored only with all of a cut; a live object gets its old data as a new write |
| [partial-exports](partial-exports.md) | What can be restored from a cut that lacks a metro |
| [stalled-watches](stalled-watches.md) | The gateway says when a watch cannot reach its object |
| [keys-and-tokens](keys-and-tokens.md) | Stricter idempotency keys and tokens that leave the old ones working |
| **For tenants** | |
| [typescript-on-sale](typescript-on-sale.md) | The example that people copy, and where a TypeScript call's time goes |
| [fast-routes](fast-routes.md) | Routes run on every core |
| [kept-connections](kept-connections.md) | `fetch` keeps its connections, and an effect can limit its runs |
| [visitors-and-sign-in](visitors-and-sign-in.md) | Methods for anyone, a sign-in service's keys, and claims |
| [one-token-one-tenant](one-token-one-tenant.md) | A token's audience and issuer choose its tenant, and what a service publishes never does |
| [long-migrations](long-migrations.md) | A migration of any size runs in steps |
| [change-feed](change-feed.md) | Every committed change, read from the backup's log |
| [bulk-and-scheduled-work](bulk-and-scheduled-work.md) | `roost each`, and schedules that fire once |
| [web-apis-from-the-host](web-apis-from-the-host.md) | Signatures, time zones and forms in the sandbox |
| [sdk](sdk.md) | The shape of a class |
| [answering-callbacks](answering-callbacks.md) | A call's record is written in two steps, so that a callback can answer it |
| [lists-events-presence](lists-events-presence.md) | Following a list, broadcasts and presence are each a watch of one method |
| [listing-ids](listing-ids.md) | Listing ids by their prefix |
| [shop-page](shop-page.md) | The shop's page, for a newcomer |
| [sandbox](sandbox.md) | QuickJS in wasmtime, with only the written memory restored after each turn |
| [deploys](deploys.md) | One row in each shard and one record in each channel keep an object from going back to earlier code |
| [tenants-apps](tenants-apps.md) | Keeping tenants from compiled-in code and from each other's failures |
| [shapes-by-schema](shapes-by-schema.md) | One walk of a JSON schema replaces the guessing |
| [failed-work](failed-work.md) | Work that a build lacks or fails is kept in order, and its sender hears nothing until it ends |
| [stored-shapes](stored-shapes.md) | The charter records what builds store, and a rewrite keeps what its build does not know |
| [checkout](checkout.md) | Each charge ends in one sale or one refund, with no transaction |
| [client-sessions](client-sessions.md) | The Rust client's keys and versions, in bounded memory |
| [typescript-client](typescript-client.md) | Watches share one WebSocket, and a browser's calls stay on HTTP |
| [call-cost](call-cost.md) | A busy client's calls move to a WebSocket, which no call waits for |
| **Correctness** | |
| [the-last-four-losses](the-last-four-losses.md) | Results are recorded, receivers tell their askers, and a node proves its answer by an echo |
| [closing](closing.md) | A deadline waits for unfinished work |
| [expiry-and-outages](expiry-and-outages.md) | An expiry counts only the time in which its object could take a write |
| [interruptions](interruptions.md) | An object that cannot take calls loses nothing by it, and one table has the fate of each kind of row |
| [streaks](streaks.md) | A restart with no reboot needs no audit, and the hole that its review found |
| [an-operators-word](an-operators-word.md) | Time that no clock measured needs an operator's word |
| [shut-until-reconciled](shut-until-reconciled.md) | A restored tenant stays shut until it is reconciled |
| [whole-or-shut](whole-or-shut.md) | A restored tenant is shut first, and opens only with all that it rested on |
| [reads-that-could-be-written-back](reads-that-could-be-written-back.md) | An old build holds back only the reads that a client could write back |
| [old-sdks](old-sdks.md) | No bundle with an SDK before 0.4.0 runs |
| [route-terms](route-terms.md) | A route keeps its request's key, read and stamp |
| [doubts](doubts.md) | A command that cannot vouch for its result fails |
| [warnings-that-were-doubts](warnings-that-were-doubts.md) | Which warnings are doubts, and which stay notes |
| [routes-like-calls](routes-like-calls.md) | A route has a call's echo and session, and its repeats outlast a deploy |
| [foreign-answers](foreign-answers.md) | Only a node's answer counts |
| [trusting-a-store](trusting-a-store.md) | What the backup may believe of its store |
| [bugs/](bugs) | One file for each bug: who found it, its cause, its fix or why it is still open, and its test |
| [recovery-rule](recovery-rule.md) | Which disks a recovery may trust, with the argument and a model |
| [fences](fences.md) | A fence's check is current, covers every shard, and holds until it acts |
| [data-labels](data-labels.md) | The log and the store each say whose they are; what becomes of data with no label |
| [kept-time](kept-time.md) | The cluster keeps its time, and wall clocks only steer it |
| [one-time](one-time.md) | What the first version of that got wrong: members and metros that kept different times |
| [latest-time](latest-time.md) | The rule that replaced both: a node goes by the latest time that was kept |
| [waiting-for-the-time](waiting-for-the-time.md) | A node takes no time that other clocks contradict |
| [expiry-in-unmeasured-time](expiry-in-unmeasured-time.md) | Two rules that would keep a jump from expiring objects, and why neither was kept |
| [measured-outages](measured-outages.md) | Only a clock that kept running measures an outage |
| [roll-calls](roll-calls.md) | Owner reads rest on a quorum's answer, not on a clock; why snapshots do not |
| [void-shards](void-shards.md) | The shards of a node that has yet to join can be ended and founded anew |
| [members-that-a-build-lacks](members-that-a-build-lacks.md) | A row is stored as written, and a build that lacks a member waits. It replaces the merge of [stored-shapes](stored-shapes.md) |
| [members-that-no-shape-shows](members-that-no-shape-shows.md) | Every member is judged, and a retirement ends where the member is written |
| [payments-across-a-restore](payments-across-a-restore.md) | A restored order refunds its old reference and pays under a new one |
| [payment-audits](payment-audits.md) | Charges that a restore has lost are found by listing them |
| [spans-that-cannot-be-early](spans-that-cannot-be-early.md) | Only the agreed span, or a build's own write, shortens an object's life |
| [halls-never-guess](halls-never-guess.md) | A hall asks its queue before it serves a user |
| [effect-queue](effect-queue.md) | Effects wait for a place before their time starts, and a full node refuses new work |
| [watches-are-current-or-stalled](watches-are-current-or-stalled.md) | A node calls a watch stalled unless it is proved current |
| [watch-status](watch-status.md) | How both clients tell their users of a stall |
| [watch-heartbeats](watch-heartbeats.md) | A watch's own connection must prove it current |
| [addressing-mail](addressing-mail.md) | Mail waits in its sender until a shard answers for the receiver |
| [name-lookups](name-lookups.md) | One lookup at a time for each name, and its last answer is kept |
| [memory-shares](memory-shares.md) | Large bodies count against their caller |
| [queues](queues.md) | Every queue in a node, with its bound, its deadline and its shares |
| [surge-drill](surge-drill.md) | Three times the capacity with a site lost: every run, and the clients for which it still fails |
| [cost-of-fixes](cost-of-fixes.md) | The on-sale before and after these fixes |
| **Checking** | |
| [trying-the-new-threads](trying-the-new-threads.md) | What a model that wrote none of the new threads found on real processes |
| [testers-of-0-6](testers-of-0-6.md) | What model testers ran for 0.6.0, what held, and their leads. [Their changes to the outside checker](patches/outside-checker-routes.patch) |
| [the-last-check](the-last-check.md) | What a model found when it judged clients' records on this release, and what it left out |
| [the-finds-again](the-finds-again.md) | How 268 scripts of earlier model testers stand on this release |
| [trying-placement-and-copies](trying-placement-and-copies.md) | What a model found in joined reads, copies, restarts with no audit and rolling upgrades |
| [trying-the-six-rules](trying-the-six-rules.md) | What models that wrote none of the rules found on real processes |
| [trying-the-new-features](trying-the-new-features.md) | What a model found in the feed, long migrations, watches, sign-in, `roost each` and schedules |
| [trying-the-fleet](trying-the-fleet.md) | What a model found, from the manual alone, in SQL, traces, a new node and the metrics for each method |
| [history-checker](history-checker.md) | Histories are sorted by version, not searched |
| [simulator](simulator.md) | How we know that the simulator looks in the right places, and the bugs that it found |
| [simulated-shard-threads](simulated-shard-threads.md) | Each call of a shard thread is an event, and a planted bug stands for each trap |
| [audit](audit.md) | A second checker that shares no code with the first |
| [close-reading](close-reading.md) | What reading every line found after both checkers had passed, and why they had missed it |
| [loosened-checks](loosened-checks.md) | Checks that had been loosened after a failing run, and which were put back |
| [narrower-excuses](narrower-excuses.md) | A stricter check of the time, what it found, and why it is not in the simulator |
| [leads](leads.md) | What came of each thing that the first testers suspected |
| [what-no-design-prevents](what-no-design-prevents.md) | Seven arguments that a known issue has no fix, and the three that fell |
| [second-look-at-open-losses](second-look-at-open-losses.md) | Which arguments for the open losses and wrong answers stand, and the fixes that are left to try |
| [ci-time](ci-time.md) | Stages run side by side, in two phases |
| [steady-tests](steady-tests.md) | Pauses find the tests that load does not |
| [switches](switches.md) | Why each switch that is off is off |
| **Speed** | |
| [where-the-time-goes](where-the-time-goes.md) | The full size beside its limit, by stage, machine and thread, before and after each large change |
| [a-lost-site-at-peak](a-lost-site-at-peak.md) | Short promises, a quicker backlog, and reads that go back to the copies |
| [urgent-packets](urgent-packets.md) | Writes with little time to spare wait for no rest, fewer followers race, and why sharing nothing lost |
| [rough-at-full-size](rough-at-full-size.md) | The rough on-sale's misses on 240 sites, a rush in one round trip, and one measure of lateness |
| [bytes-between-nodes](bytes-between-nodes.md) | Where the bytes go, quotes for copies, and compression |
| [slow-machines](slow-machines.md) | A node whose rounds are late beside its neighbours' gives up its shards and its clients |
| [near-quorums](near-quorums.md) | A member is replaced at once if its loss has made the quorum distant |
| [watches-by-property](watches-by-property.md) | A TypeScript watch wakes only for what it used |
| [cheaper-methods](cheaper-methods.md) | What was tried to make TypeScript methods cheaper, and how little it gained |
| [tuning-that-was-taken-back](tuning-that-was-taken-back.md) | Seven changes that won in models, and the collapse on fresh seeds after which they were reverted |
| [beside-0-5](beside-0-5.md) | The gates on wire 8 go, and what a stop and start from 0.4.0 then meets |
| [cost-of-the-first-fixes](cost-of-the-first-fixes.md) | The on-sale in one metro, before and after the first fixes of 0.6.0 |
| [after-a-new-owner](after-a-new-owner.md) | Why orphans waited long after the election, and what resumes their calls sooner |
| [busy-link-threads](busy-link-threads.md) | Why priorities, sending in mid-round and a second thread for links were not kept, and what longer rests gain |
| [lighter-owners](lighter-owners.md) | Near links on two threads, fewer threads on calm nodes, one length of rest, and a dozen options that lost |
| [flat-profiles](flat-profiles.md) | Three small cuts, three that lost, and what is full at the door, on a hot object and in TypeScript |
| [short-rounds](short-rounds.md) | Only packets wait for a rest, the node holds provisional replies, and what still fills a driver |
| [far-links](far-links.md) | Far links get a thread and a beat, a full driver lends out its near ones, and copies cross once |
| [work-off-the-driver](work-off-the-driver.md) | The driver steps no shard, and any shard thread steps any runner |
| [one-reader](one-reader.md) | One place answers snapshot reads, under the one watchdog |
| [hot-objects-apart](hot-objects-apart.md) | A hot object moves to a shard of its own within its site |
| [hot-objects-stay-apart](hot-objects-stay-apart.md) | Heat is smoothed and booked to leaders, one rest follows every move, and only an overloaded thread sends objects to other sites |
| [runs-of-calls](runs-of-calls.md) | Calls of one object share a turn, and what a call still costs |
| [cheap-door](cheap-door.md) | Flat headers and fewer client threads at work; the staged loop that lost |
| [quiet-checkpoints](quiet-checkpoints.md) | Freed memory is kept for a minute, so that the next generation of rows reuses it |
| [full-size](full-size.md) | 240 unchanged nodes on one machine, in dilated time |
| [cost-of-the-six-rules](cost-of-the-six-rules.md) | The on-sale in one metro, before and after the rules |
| [load-generator](load-generator.md) | A load generator whose figures can be trusted |
| [generator-rounds](generator-rounds.md) | A generator for six times a site's peak, and buyers with a connection each |
| [emulated-arrivals](emulated-arrivals.md) | Emulated packets travel while their sender is busy, and what that alone gains |
| [hop-trace](hop-trace.md) | A trace of a write's hops that stays in the product |
| [rough-benchmark](rough-benchmark.md) | A benchmark as rough as a customer, and what it found in the first release |
| [rough-misses](rough-misses.md) | The rough on-sale's misses by cause, three mends, and the remedies that lost |
| [stadium](stadium.md) | A benchmark whose buyers act on what they see |
| [baseline](baseline.md) | The first commit that did the whole job, and its figures |
| [first-release](first-release/README.md) | Every figure of 0.1.0, with its method |
| [figures-before-the-redesign](figures-before-the-redesign.md) | Every figure of 0.3.0 and 0.4.0, with its method |
| [figures-before-threads](figures-before-threads.md) | Every figure of 0.2.0, with its method |
| [per-core-cost](per-core-cost.md) | What a request costs, and each attempt to lower it |
| [one-core-each](one-core-each.md) | A busy node claims a core; the allocator; and the seven wrong guesses before that |
| [cadence](cadence.md) | A busy node rests between batches, its links get a thread, and why each core still serves too little |
| [rests-that-listen](rests-that-listen.md) | A resting node still syncs and answers, and a quiet one never rests |
| [http2](http2.md) | nghttp2 in place of hyper and `h2`, and what a client thread still costs |
| [cores-apart](cores-apart.md) | Why the generator was late, and why only its threads are pinned |
| [call-path](call-path.md) | Rows in pages, prefetching and remembered reads, and how builds with no inlining misled us |
| [fresh-rows](fresh-rows.md) | A rush's rows are put in order later and elsewhere, and the store's tables share filters |
| [tail-at-six-times-peak](tail-at-six-times-peak.md) | Checkpoints in spare time, a pause in the kernel's table of files, and why fewer wake-ups gain little |
| [call-groups](call-groups.md) | One turn serves a group of a hot object's calls |
| [members-on-own-links](members-on-own-links.md) | A third look at the rough on-sale's misses |
| [cost-of-a-round](cost-of-a-round.md) | Where a quiet node's time goes, and why it did not halve |
| [variants-by-the-second](variants-by-the-second.md) | How to rank variants on noisy machines, and that no placing of threads helps there |
| [work-that-was-not-kept](work-that-was-not-kept.md) | Which of the changes that followed 0.3.0 were taken, and which are only in history |
| [profile-guided-builds](profile-guided-builds.md) | What a profile gains, the load by cores, and figures beside etcd, workerd and Restate |
| [cold-turns](cold-turns.md) | Why three times the peak took seconds, and the helper thread that runs cold objects' turns |
| [pacing](pacing.md) | Busy links send together, the simulator pays for its work, and why that saved packets but little CPU |
| [threads](threads.md) | Clients move to worker threads when rounds grow long; the arrangements that lost, and what was deleted |
| [client-threads](client-threads.md) | Fixed client threads replace those workers; what a request and a wake-up cost there |
| [opening-second](opening-second.md) | Handshake threads, and TLS tickets that any node opens |
| [local-reads](local-reads.md) | Snapshot reads on client threads |
| [shard-threads](shard-threads.md) | What they gain, who steps a runner, the cadence, and the order within a round |
| [followed-entries](followed-entries.md) | The driver queues followed shards' entries, and the first thread to come applies them |
| [request-costs](request-costs.md) | The flat profile of each kind of thread, the roofline, and what each cut gained |
| [hot-object](hot-object.md) | Where a hot queue's time goes, and why a rush waits for the farthest site |
| [large-moves](large-moves.md) | Pacing a move by its rows, and reading its pages on another thread |
| [sustained-load](sustained-load.md) | A busy node draws no object, and checkpoints are larger: what only a run of minutes showed |
| [an-hour-at-peak](an-hour-at-peak.md) | Busy nodes ration their moves: a collapse after half an hour, and what ended it |
| [cost-of-the-fixes](cost-of-the-fixes.md) | The fixes since 0.3.0, timed in turn with it |
| [watches-carry-proofs](watches-carry-proofs.md) | A watch is current only until its proof ends, so any late thread stalls it |
| [separate-machines](separate-machines.md) | Second copies get a budget: a congestion collapse, and what else only 240 real machines showed |
| [layers](layers.md) | The core becomes six crates that keep their own outputs, with one home for messages; what that cost |
| [replica-parts](replica-parts.md) | A replica is split into parts that own their state, at a cost in lines; one send window, backoff and failure detector, and what stays apart |
| [owner-parts](owner-parts.md) | A shard's leader is split into layered parts, and two conventions become types, at a cost in lines |
| [names](names.md) | Metaphors give way to the field's words, and which names had to stay |
| [short-manual](short-manual.md) | What left the manual, and the tuned rules that it used to give |
| [schedules-and-visits-outlast-data](schedules-and-visits-outlast-data.md) | Each schedule is a sender of its own, and nobody leaves just after a delete; what the owner must know of both |
| [shared-hosts](shared-hosts.md) | The instrument withholds time as real hosts do, and a starved node no longer makes itself slower |
| [details/](details) | The mechanism and rare cases that left the manual in its second cut |
