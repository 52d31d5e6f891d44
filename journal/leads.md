# What came of the first testers' leads

The model testers of d031bd6 ended with a list of things that they suspected and had not tried. Each was followed by a later model tester, or by the model that fixed its area.

| Lead | What came of it |
|---|---|
| Exports that read from a stand-in | [A loss](bugs/export-reads-stand-in.md) |
| `declare-lost` from both sides; fenced nodes that vouch | [Both](bugs/declare-lost-twice.md) [true](bugs/fenced-attesters-vouch.md) |
| `EUCLEAN` and `EBADMSG` are not taken for damage | True by reading. They now are |
| A proxy that holds a write past its key's life | [True](bugs/thawed-gateway-replays-writes.md) |
| A delete that passes due work; renamed members in waiting work | [Both](bugs/delete-skips-due-timer.md) [true](bugs/waiting-work-reads-renamed-member-as-default.md) |
| `null` keys and ids in TypeScript | [True](bugs/ts-null-key-drops-writes.md) |
| Hidden pauses, and clocks that are put right | [True](bugs/k9-hidden-pause.md), and [true](bugs/jump-back-expires-objects.md) |
| A key that is removed while a region is cut off | [True](bugs/revoked-key-stale-node.md) |
| Failed work through an export and an import | It held, but for [very long errors of d031bd6](bugs/old-effect-errors-break-export.md) |
| An import starts an expiry anew | [True](bugs/import-restarts-expiry.md) |
| Old keys across moves, keys that never expire, repeated members | [One held and two are harmless](bugs/leads-about-keys.md) |
| A stopped registrar blocks mail | [True](bugs/stale-mail-route.md) |
| A learner across a cut link; a stand-in's change that never ends | [Both](bugs/cut-link-no-failover.md) [true](bugs/stand-in-change-never-ends.md) |
| An unchecked index into the map | [A panic](bugs/new-site-panics-old-map.md) |
| Open tables beside a full set of connections | [True](bugs/out-of-descriptors.md) |
| A lapsed token moves a client off its gateway; a silent watch of an unborn object | [Both](bugs/ts-token-lapse-leaves-nearest-gateway.md) [true](bugs/watch-polls-starve.md) |
| A build without the lock file breaks | [True](bugs/unlocked-build-fails.md) |
| The tutorial's test waits for ever if SIGINT is ignored | True. It now sends SIGTERM |

**Not followed.** Power cuts that undo renames. A freeze of 4.3 s that did not recur in 13 tries. A recovery that waits for a whole copy. Oversized answers of unkeyed attempts, and a deeply nested `cas`.
A disk thread that cannot be spawned, and a real limit on memory. The manifest after many mid-sized deletes. A dead export's five minutes under changes of leader, and SIGTERM beside a blocked output.
Real TCP partitions. A list for `iss`, and a node's own origin under the wrong scheme.
