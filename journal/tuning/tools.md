# The test tools, as tuned at `193d4183`

These details left the manual when it was [shortened](../short-manual.md). The code has the present values.

## Workloads

| Workload | Load | Its own figures |
|---|---|---|
| `on-sale` | The main job, smooth or with `--rough` rough | |
| `register` | 100,000 registers by a Zipf law, 25% puts of 100 bytes | |
| `hot-object` | 100,000 joins/s of one queue, beside 1,000 registers in its site | Each of the two |
| `stadium` | A rush on one queue, whose site is lost midway | The wait at each step; seats sold; the neighbours' worst second |
| `chaos` | The on-sale and four logs used from every site, under kills, pauses, partitions, one-way cuts, emptied and rolled-back disks, and moves | The faults, in order |
| `site-loss` | The on-sale; a site with 35,000 more objects and one more machine are destroyed, or with `--freeze` fall silent | Time until every orphan answers; each region, second by second |
| `limp` | The on-sale; a busy site has an `--ailment`: `pauses`, `starvation`, `cuts`, `restarts`, or one `long-cut` | The share of calls to its objects that stall; its users' calls in the second after |
| `demand` | Registers whose users shift, travel, rush, swing, go round the continents, spread evenly, or only read snapshots | Moves, and the most that one added; time to follow; cost over the best fixed owner |
| `drift` | 10,000 lightly used registers whose users change continent in turn | The same, and the latency of other objects |
| `large-object` | One object of up to 1 GiB, moved back and forth under load | Time beyond the path at a cut-over |
| `aimed` | The on-sale, with slow links aimed at one object's neighbours and at another's client | Each of the two |
| `far-reads` | One register written at home and read from snapshots far away | Staleness; the owner's CPU |
| `surge` | The on-sale, overloaded for the middle third at `--surge-rate`, which is required | Useful throughput; time to recover |
| `watchers` | 50,000 watchers of one seat map, which may move or lose its site. With `--buyers`, that many WebSockets at the first node of a test bed share the watches, of the counts, the chart, carts and places in line. See `--in-one-site`, `--value-bytes` and `--neighbour-rate` | Time until each sees each change |
| `mass-lapse` | A million holds that lapse together, on one hall or with `--halls` on many, beside 1,000 registers in their site | The registers before and after, and their worst second; the halls' slowest call; counts that still showed a hold |
| `mass-delete` | A log of 10 million entries that is deleted while it takes 20,000 appends/s, beside the same | The same |
| `key-expiry` | Two minutes of 90,000 appends/s with fresh keys, and then the wait until those expire, beside the same | The same |
| `idle` | A write through each site, read from the farthest; then nothing | A node's memory, threads, links and CPU |

The users of a lost site keep sending. Their clients fail over to the nearest other sites, and their requests stay in the
figures, judged by the site that they came from.

`site-loss` groups an object by the site that owned it at the loss, and one that is born later by its home. Beside the
neighbours' whole figure, it splits their first second between the users of the two sites that lost nodes and all others.
Frozen nodes thaw when the run ends.

`surge` sends through the Rust client, which itself refuses what an overloaded gateway would not take. With
`--plain-clients` it sends everything, and retries what fails. Its throughput counts every answer, however late.

## Causes of misses

- Each miss gets the first **cause** that fits, in this order: unanswered, generator late, unborn, move, owner far, stale hint,
  cold lookup, slow link onset, slow link, poor link, other. But a miss of under 40 ms from a site with a slow link nearby is
  blamed on that link, whatever else fits. Causes come from what the clients saw, so they are likely and not proven.

## The simulator

```sh
cargo build --profile sim -p roost-sim
target/sim/roost-sim 0 --count 10000          # a range of seeds, on every core
target/sim/roost-sim 0 --count 1000 --rushes   # only stories of a node that is offered too much
ROOST_SIM_LOG=debug target/sim/roost-sim 42   # one seed's story; `trace` shows every message
cargo test -p roost-types model               # the time alone, with paused machines
ROOST_RESTORES=1000 cargo test --profile sim -p roost-sim each_order_in_a_cut   # restores under checkouts
ROOST_OUTAGES=100 cargo test --profile sim -p roost-sim outages   # healthy objects beside a lost region
ROOST_WAIVERS=1000 cargo test --profile sim -p roost-sim left_out_of   # `roost recover`
ROOST_LOST_METROS=1000 cargo test --profile sim -p roost-sim whichever_metro   # wide shards without one metro
```

A seed repeats exactly on the same commit. Any change to the core gives it another story, so no test pins a seed. A
fixed bug gets a test in `crates/roost-sim/tests/stories` that sets its situation up step by step.

| | |
|---|---|
| Traffic | Every built-in class, keys and retries, deletes, moves, pins, confinement, snapshot reads, watches, timers, messages, effects and large objects |
| Network | Loss, duplication, reordering, slow links, full networks, partitions and one-way cuts |
| Processes | Crashes between and within steps, power cuts, pauses, slow turns and drains, and builds that lack or panic in a method while an operator retries and discards |
| Threads | Three runs in four lead shards on one to three threads of their own. Those stop between any two steps or are held up for seconds, and the post each way is late |
| Load | About one run in twenty offers a site's objects more than its node can do, under faults, so that gateways hold calls and shards go to neighbours. In those, and in one in ten of most others, each thread takes as long as its work |
| Disks | Torn and unsynced writes, and slow, hung, emptied, rolled-back and bit-flipped disks |
| Clocks | Steps of up to two minutes, jumps of seconds to days either way on a few nodes or most, which are put right or accepted by an operator, and drift up to the assumed 10%. A node restarts with its machine's clock running on, or after a reboot |
| Metros | One dies, freezes or is cut off, in a cluster with wide shards |
| Membership | Nodes and sites that join, never start, leave, are removed beside old disks, or are declared lost while they still run; round trips that change |

## The audit

| Part | What happens |
|---|---|
| `faults` | Fifty sessions in ten sites use the shop, with keys, deletes, snapshots, watches, moves, exports and a failing payment server. Sites are killed, paused, cut off, drained, added, removed and declared lost. Disks are emptied, rolled back and bit-flipped. A crowd floods an owner as it fails. |
| `clocks` | The same load, while the owner of the holds, the paced queue and the carts is 0.24 s, 8 s, 3 hours and 31 days fast and slow. Wrong clocks also restart, take over and are cut off. All jump by 31 days either way. At last all are an hour fast and are put back, and an operator accepts both jumps. |
| `repair` | A log of 256 MiB takes 8 MiB/s more, while it is moved and then loses four of its five copies, two at a time. |
| `health` | One to three of five nodes are dead, cut off or mute, while every node is probed. Each node is emptied as soon as the last says that it is healthy. Two stop cleanly beside a dead site, and return with their disks, and then with copies from an earlier clean stop. |
| `metros` | Two nodes a site, in a metro of four sites. A site and a neighbour's machine are killed, and then two more disks are emptied. A leader limps. London reads New York's shared logs while its holders are killed, paused and cut off. |
| `restore` | An export is taken under checkouts, moves, a failover and a wrong clock. It is imported beside the same payment server, twice, and then into a third cluster. |
| `deploys` | A tenant's app under load goes to a changed build, back, forward, to one that panics, and to a new schema. Single nodes get a misreading build, the wrong binary and the old schema. An export from the time of the panics is restored. |
| `upgrade` | The load of `faults` begins on the last release, whose nodes change to this build one by one, amid checkouts. |

| Promise | Checks, in `scripts/audit/checks` |
|---|---|
| Durable, also with bad disks | `writes_survive`, `crowds_are_kept`, `the_removed_are_fenced` |
| Lost copies are rebuilt under load | `lost_copies_are_rebuilt`, `writers_go_on`, `busy_objects_move` |
| Linearizable | `one_history`, `registers_replay`, `removed_rows_hide_nothing`, `leases_end`, `caches_keep_no_owner_read` |
| No early output | `real_time_order`, `reads_show_durable_state` |
| Fresh snapshots, and watches | `fresh_snapshots`, `sessions_never_go_back`, `watches_last`, `watches_open_in_a_cut` |
| Writes and snapshot reads stay near | `limping_nodes_hand_over`, `regions_answer_far_reads` |
| Failover, and the 5 s bounds | `objects_recover`, `errors_are_retryable`, `gateways_answer`, `crowds_are_answered`, `nodes_stop`, `drains_fail_nothing` |
| Once only, with quoted keys too | `writes_apply_once`, `not_applied_is_true`, `keys_repeat_answers`, `keys_serve_one_write` |
| Timers, messages and effects | `timers_ring_once`, `due_timers_ring_first`, `effects_keep_their_keys`, `orders_hear_the_truth` |
| No wrong seat count, no lost purchase | `seats_replay`, `orders_add_up`, `orders_end` |
| A wrong clock harms nothing | Every check of `faults`, with 250 ms of leeway for holds and timers; `objects_ahead_keep_time`, `wrong_clocks_are_reported` |
| The operator is told the truth | `stranded_nodes_say_so`, `status_tells_the_truth`, `drains_stop_no_shard`, `inspect_ends`, `probes_are_not_calls` |
| A restore is one cut | `exports_are_whole`, `confirmed_writes_are_restored`, `restored_orders_add_up`, `nothing_comes_from_beyond_the_cut`, `failed_messages_outlast_a_restore`, `no_other_effect_gets_a_key`, `a_second_import_revives_nothing` |
| A restore strands no client | `versions_never_go_back`, `sessions_resume`, `keys_are_restored` |
| A deploy erases and misreads nothing | `tickets_replay`, `allowed_changes_deploy`, `unfit_builds_are_refused`, `status_shows_builds` |
| A deploy drops no work | `messages_run_once`, `messages_keep_their_order`, `senders_hear_the_truth`, `failures_are_listed`, `clients_get_no_final_error`, `waiting_calls_are_served` |
| Placement | `births_are_in_place`, `moves_arrive`, `objects_follow_demand`, `pins_hold`, `confinements_hold` |

## Larkspur's page and halls

While a watch is stalled, the page says what may be out of date, and dims the seats. It follows an order to its end, however long its link is down.
A tab keeps its holds and its order through a reload, and when its menu changes the site. If a hold or a release gets no answer, it asks the hall whose the seat is.

When many holds of a hall lapse together, a timer frees them all by counting them. A second timer then removes their rows, about 10,000 a second,
between calls. Until it is done, `chart` also reads the holds or the seats that it covers.
