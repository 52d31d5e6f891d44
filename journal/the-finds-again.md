# The finds again

Earlier model testers left 269 scripts, each of which once showed a bug on real processes. A model that had written none of this release ran 268 of them on `b0f5fb7a`, in its release build.
**None showed a new loss or wrong answer,** so no code changed. All 29 that were open at 0.4.0 now hold as written: the 15 of `losses` and the 14 of `outside`.

| Result | Scripts |
|---|---|
| Held as written, at the first try | 211 |
| A right fix changed what it should expect, and a copy that expects that holds | 34 |
| Did not hold on the crowded machine, and held later | 5 |
| Shows a stated assumption or known issue, and its control holds | 8 |
| Proves nothing | 10 |
| Not run: `operations/serde-feature-breaks-repeats` needs a second build | 1 |

The machine's 32 cores had a load of 100 to 700, so no time here is a measure of speed. Each script had a network of its own, with only loopback. Those that compile an app built it from the same commit, without optimization.

## Changed by a right fix

The tester wrote the copies. Most keep their script's trigger and its check of the data, and [a second reader](#a-second-reading) lists those that do not.

| Script | What it met | The copy |
|---|---|---|
| `backup/import-before-tenant-drops-app`, `second-tenant-import-does-nothing`, `disks/cut-within-store-outage-has-later-release`, `edge-leads/k19-…`, `history/known-RW2-…`, `operator/k11-…`, `import-no-place`, `parallel-imports-floor`, `pipe-rerun-mixes-cuts`, `tenant/effect-key-changes-with-map-order` | 503 `restored` | Runs `roost resume`. It accepts `unlisted` where no payment server lists, and `repeats` for the app with no `after_restore` |
| `history/known-RW1-…`, `operator/k12-charged-twice` | The same | Needs `resume` to refuse with `unlisted`, and the shop to stay shut. Then it refunds as the manual says, and one charge stands |
| `history/known-RW3-…` | The same | Needs the second `resume` to refuse with `unpaid`, and the shop to stay shut |
| `operator/import-stops-on-confined` | The doubt `old-bytes` | Accepts it. The import names the one object that it left out, and the rest serve after `--accept unfinished-import` |
| `history/known-RL1-…`, `RW5-…`, `RW6-…` | A rebooted cluster waits for the time | Fails on any answer before `accept-time`, and the first two if that order passes beside three wrong clocks. Then the hold is as it should be |
| `assumptions/slow-link-never-restores`, `disks/backup-never-catches-up-over-a-narrow-link`, `restore-fails-over-a-narrow-link` | The backup takes their mock of S3 for a proxy | The mock sends `IsTruncated` and `NoSuchKey`, as S3 does |
| `purchases/delete-leaves-failed-timers` | It did not count exactly 300 failed timers. A probe counted 301 once the waiting expiry was listed | Leaves the `closing` entry out of that count. After the delete, nothing at all may be listed |
| `record/dead-watches-starve-live-ones` | 409 `old_bytes` | Accepts it, and gives that order of its set-up 60 s where it had 7, which had been too few at 0.4.0 too |
| `metros/block-of-on-leave-does-nothing` | Its visitor cannot attend | Sends `renewals=on` |
| `edge-leads/ts-token-outlasts-timeout` | `roost dev` checks its made-up token | Its slow `token()` gives none |
| `clients/K34-…` | Compiled-in classes are closed to a new tenant | Opens them |
| `clients/trusted-key-shared-by-users`, `rust-request-put-not-applied` | Their app has no overflow checks, and is refused | Uses a build that has them |
| `restores/class-file-sells-refunded-order`, `restored-object-replies-again` | `import --start` is gone | Uses `--only` |
| `operator/k6-import-skips` | The import refuses a cluster that is not fresh | Needs that refusal, with the object's name |
| `operator/remove-confined-hangs` | `old-bytes`, and then `remove` refuses | Needs the refusal to name the object, which still answers |
| `operator/revoked-key-stale-node` | `key remove` fails while a node is paused | Needs that failure. It removes the key again, and then pauses the node |
| `storage/set-aside-fills-disk` | The node cannot be healthy until the data is deleted | Deletes it when `roost status` says so, and then needs health |
| `storage/put-back-refused` | Syncs go by io_uring, past its failing `fdatasync`. So they do at 0.4.0 | Preloads `ring_as_calls.c` |

Three scripts held as written, but too easily. `releases/restore-forgets-apps-class` met only a shut tenant. The slow syncs of `replication/slow-disk-no-election` and `time-leads/new-site-panics-old-map` were never called. Copies that resume, or preload the ring, hold too.

## On the crowded machine

That the load caused these is likely, and not proved.

| Script | First run | Later |
|---|---|---|
| `history/lost-metro-crowds-out-rechecks` | Some reads of healthy objects got 429, 7 s after a metro's loss. **Their reason was not recorded** | A copy that prints reasons, and counts a 429 as a failure, met none in two runs. One of them read for 22 s. Its control and 0.4.0 met none either |
| `endurance/ninth-queue-rescans-taken-rows` | The median of 50 turns rose from 1.6 ms to 25 | It stayed under 4 ms. The least of each 50 stayed between 1.0 and 1.8 ms through 432,000 jobs, which a rescan would have raised |
| `stress/busy-leader-limps` | 22 elections, with calls of over 1.6 s. No node was judged to limp. It is the known issue of a step of over 200 ms | No election, on this build or on 0.4.0 |
| `stress/many-watched-objects` | Its set-up could not make 100,000 carts | Holds on both builds |
| `tenant/larkspur-rush-stops-payments` | Too few checkouts began. This run had another build of the commit | Holds on both builds, side by side |

## Assumed or known

| Script | Where it is stated |
|---|---|
| `history/known-RA1-late-copy-applies-again` | [Assumed](../docs/reference/guarantees.md#what-no-node-can-see): "No proxy holds a write with no `Roost-Stamp`…". It shows on 0.4.0 too |
| `history/known-RA2-…`, `RW7-…`, `time-leads/k9-hidden-pause` | Assumed: "No hypervisor stops a machine's monotonic clocks". No owner read was stale |
| `history/known-RA3-…` | Assumed: "Two nodes that were declared lost… do not run on beside two whole folders" |
| `history/known-DP2-…` | Assumed: "No two visitors without a token send the same key" |
| `history/known-DH2-…` | [Progress](../docs/reference/guarantees.md#progress): "two crashes beside a dead site stop a shard" |
| `history/known-DH5-…` | [Known](../README.md#failover-and-recovery): "A failover can take over 5 s if disks take 0.5 s to sync". It took 10.5 s |

## Proves nothing

| Script | Why |
|---|---|
| `operator/export-reads-stand-in`, `time-leads/stand-in-death-swaps-learner`, `replication/K1-…`, `K2-…`, `clean-restarts-race-a-stand-in`, `stand-in-change-never-ends` | They need stand-ins, which are gone |
| `releases/refused-deploy-closes-class` | Its deploy is refused before it asks for the name, as at 0.4.0 |
| `tenant/known/k14-renamed-member-without-schema` | A stored type with no schema no longer compiles. Its control holds |
| `storage/out-of-descriptors` | It waits for a node to end, and none does |
| `operations/export-leaves-drafts` | Its export ends before the script can kill it, as at 0.3.0 |

## A second pass

The 120 scripts and copies that guard against losses and wrong answers, and compile nothing, were run again, 14 at a time, in 8 minutes. None showed its bug, and 117 held.
`losses/effect-queue-erases-paid-orders` ran out of its 170 s, and `purchases/deploy-runs-compiled-in-class` made 14 of the 15 deploys that it needs. `outside/expiry-rule-ends-backup` listed a folder while retention deleted it. A copy that lists again holds.

## A second reading

Another model read the changes to the scripts, and ran none. **Four copies are looser than their scripts.**

| Copy | Verdict |
|---|---|
| `operator/import-stops-on-confined` | **Looser.** The script wanted the other objects to answer after the import alone. The copy lets the import fail, and opens the tenant with `--accept unfinished-import`, as the manual now says. It only prints what the import said, so nothing asserts that the one object is named. |
| `operator/revoked-key-stale-node` | **Looser.** It rightly needs the first removal to fail. But the node has heard before it is paused, and the revoked token comes on a new connection, where it came on one that had already used it. `--restarted` no longer works. |
| `storage/set-aside-fills-disk` | **Looser.** The script wanted health with the data still set aside. The copy passes a node that is unwell until an operator deletes it. |
| `operator/k6-import-skips` | **Narrower.** It ends at the refusal, and no longer reads the cart. |
| `record/dead-watches-starve-live-ones` | As strict. The 60 s are for a confinement in its set-up, which takes 18 s more by the manual. The 5 s that it judges are the same. |
| `purchases/delete-leaves-failed-timers` | As strict. Only its set-up leaves `closing` out. After the delete, any entry still fails it. |
| `history/known-RW1-…`, `operator/k12-charged-twice` | As strict as today's promise, which is the refusal. That one charge stands is then the work of the script's own refund. |
| `history/lost-metro-crowds-out-rechecks` | Stricter, since any error counts. On a machine so slow that its 28 s pass before the first round, it would hold with no read. |
| The rest | As strict. They add an operator's step that the guarantees state, assert a wait or a refusal, or follow a changed interface. |
