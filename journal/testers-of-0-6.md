# What the testers of 0.6.0 ran, and what they left

Model testers who wrote none of the code tried real processes. The first three had the release build of 0.5.0, and later ones had builds with this release's fixes. Each had about three cores of an overloaded machine, so nobody judged speed.
Each find has a file in [bugs/](bugs). A lead is not a find: it was read in the code or seen once, and has no script.

## The core, and the record of clients

25 runs recorded 429,000 plain calls, and 97,000 calls and watched answers of Roost's two clients, 16,000 of them by routes. They had 114 kills, 42 clean stops, 150 pauses or unpluggings, 71 partitions, 10 spells of bad links, 36 bad disks and 9 drains. No confirmed write was lost or applied twice, and no answer was stale.

[The changes to the outside checker](patches/outside-checker-routes.patch) add both clients, routes, tokens, schedules, hot confined objects, and clusters in network namespaces. Its forgeries were all caught, ten of them only when run apart.

Some checks failed and were not taken for finds. Two answers took 5.3 and 5.7 s. Three runs with no fault had retryable errors and late births on starved nodes, and were not repeated on a quiet machine. After failing runs, the tester gave the clients' patience 2.5 s of slack in place of 1, and mended the recorder and the check of schedules.

**Finds.** A deleted confined object's data [left its sites](bugs/deleted-confined-object-leaks.md) in two ways, [one schedule stopped another](bugs/failed-schedule-stops-another.md), and [a restart in a cut-off metro](bugs/restart-in-cut-metro-stops-routes-and-effects.md) stops routes and effects.

**Leads.**

- A TypeScript call of 1.5 ms was once stopped at 35 ms, and its key kept the 500. A host's stall seems to be billed as thread time. 3,816 more calls did not repeat it. A second run of the turn before its failure is recorded would mend it.
- Round trips are measured to a node's client URL, so behind a CDN far sites would seem near.
- A confining order that races a first write answers `old_bytes`, but its repeat raises no doubt.
- The backup's key is a secret, so a node that restarts in a cut-off metro should ship nothing.
- A scheduled method that keeps refusing should stop its schedules at 50,000 pieces of failed work.
- A dial has no timeout during its handshake, so a cut just then can hold a link for 20 s.

**Not tried.** Pinned hot objects, broadcasts within runs, renewed tokens under load, users' ranks, and real delays.

## Clients and connectors

| What held | Size |
|---|---|
| Both clients, by every protocol, under kills, pauses, deploys, moves and proxies' reloads | Five runs: 20,000 writes, 31,000 reads, 79,000 updates, 183,000 entries and 170,000 events |
| Joins and leaves took turns, though some leaves were false | 1,364 visits |
| The feed from a faulty bucket, as JSON and in PostgreSQL, equalled an export | 70,000 lines |
| Watches, listeners, followers and attendees across deploys, trials and rollbacks | |
| Listeners of unborn and deleted ids, and a gateway with a cut link to the owner | 90 listeners |

**Finds.** False leaves [under a crowd](bugs/crowd-makes-attendees-leave.md), [beside a frozen node](bugs/frozen-bystander-makes-attendee-leave.md) and [after a stall](bugs/stalled-attendee-gets-one-second.md). [A gateway with no sockets](bugs/attendee-sticks-at-gateway-without-sockets.md), [a follower that said "current"](bugs/follower-is-current-without-entries.md), and [a proxy's page in the feed](bugs/page-for-a-file-breaks-feed.md).

**Leads.**

- A Rust listener once got events out of order, perhaps from two owners. One dropped visit left only after 21 s, beside a pause of 11 s.
- Renewals of presence fail during a long migration and on a full disk.
- If a value changes and changes back around a catch-up read, a watch may show the middle one as current for 3 s.
- Rust renews a visit from the first gateway each time, so eight bad ones use up its patience. With `without_retries` a stalled watch never moves, and a snapshot that falls back to the owner gets its patience twice.
- The feed takes a proxy's page for a missing index of erasures.

**Not tried.** HTTPS, `gateway_busy` with the Rust client, `by_lane`, two PostgreSQL readers, TLS to PostgreSQL, a pause longer than `--keep`, and browsers.

## The operator's tools

Two runs of 60 s had 6,363 acknowledged writes, while nodes and commands were killed at random. Four restores followed, each with `import` and `resume` killed and run again. Nothing was lost or doubled, by a checker that was not tried on forged records.
One run each held for confinement through changes of members, several stores, `--keep`, failed work in a shut tenant, schedules across rollbacks, and a killed put-back.

**Finds.** `--fill-from` [applies messages twice](bugs/fill-from-applies-messages-twice.md) and [left asks open](bugs/filled-object-waits-for-answered-ask.md). `resume` opened a tenant [beside an earlier hook](bugs/earlier-after-restore-runs-in-open-tenant.md) and [without its release](bugs/resume-without-the-release.md).
[Half an import was exported as whole](bugs/export-of-unfinished-import-passes-for-whole.md), [an old secret came back](bugs/paused-node-brings-back-a-secret.md), and [two commands undid each other](bugs/two-commands-undo-each-other.md).

**Leads that were seen once.**

- A rehearsal's export has its own time as `since`, and no mark, so a real restore from it would miss the lost requests.
- `tenant remove` and then `tenant set` empties `private_hosts` in silence. A removed tenant's schedule goes on ringing.
- `restore --as` from before a confinement puts the copy outside it, with no doubt.
- A turn that deletes and then writes lifts the confinement.

**Leads that were only read.**

- `import --retire` applies to every tenant of the file that has the name.
- Two files of one time from a store, for two empty tenants, have one id.
- `add SITE --lat --lon` ignores the place if the name was ever used.
- A killed put-back leaves its pin and confinement, and a killed `drain` leaves its node drained. A repair may bring a drained node into a shard.
- `block` and `secret remove` exit 0 while a cut-off metro still runs the handler or uses the secret.
- `--fill-from` does not restore an object that was on its way from the lost metro, though it names it.

**Not tried.** A bucket as the store, `certs`, `key rotate`, `declare-lost`, `recover`, wide shards, and a killed `join`.

## This release's fixes of tokens

**Finds.** [The order of a method's checks](bugs/attendee-judged-by-order-of-checks.md) decides who stays present, [a key that is added again](bugs/late-gateway-refuses-readded-key.md) is refused, [one address shuts out visitors](bugs/public-routes-pass-the-quota.md), and [a server's write repeats](bugs/upgrade-folder-repeats-servers-write.md) after a stop and start. Three came with the fixes.

A rolling upgrade under kills and pauses held in one run, and so did overlapping key sets that 0.5.0 had added.

**Leads.** A node that woke from a pause confirmed a purchase by a key that had been dropped 96 s before, in one run of two. By reading, `key add` raises no `shared-names` for two single keys with no issuer, and a scope of `["read only"]` meets `read`. One start of seven nodes of 0.5.0 never became healthy.

**Not tried.** Several metros, network cuts, wrong clocks, and watches during a deploy.

## This release's fixes of routes

6,329 orders, 4,237 repeats and 10,712 snapshots were all right through a rolling upgrade and eight deploys, with kills and pauses. Fourteen kinds of answer held, directly and behind nginx, and so did `unknown` after an outside write. The Rust client was only read.

**Finds.** Repeats: [a trusted call is skipped](bugs/key-is-shared-between-rights.md), [entries are confirmed unwritten](bugs/deploy-confirms-lines-never-bought.md), and [a large call is refused](bugs/large-repeat-is-refused-after-deploy.md).
Sessions: a wide route [stops watches](bugs/wide-route-stops-watches.md) and [reads behind a write](bugs/wide-route-sends-session-back.md), as does [a visitor who signs in](bugs/sign-in-sends-session-back.md).

**Leads.**

- A 204 carries `seen` twice, which may pass nginx's 4 KB and give 502 for a write that applied.
- A `GET` that writes, and asks for a snapshot, runs twice if a copy was behind.
- Digests have no tenant, so a visitor of another tenant takes the versions of `default` for its own.
- Two calls of one handler with one key and different rights may get `key_reused` across a deploy.
- nginx's `gzip_types` did not match a type with `; echo=` and no charset.

**Not tried.** Browsers, a change of trust while a callback is pending, and keys across an export.

## This release's fixes of restores, the backup and disks

One run each held for restores and a feed's cursor in mid-upgrade, five disks of 1 GiB that were filled beside an absent store, erasures in several stores, and PostgreSQL with refusing indexes and killed readers.

**Finds.** A tenant opens with part of its data [after another file](bugs/another-file-makes-unfinished-tenant-whole.md) or [a return to an abandoned one](bugs/return-to-abandoned-file-restores-nothing.md). `resume` [takes a key with other terms](bugs/resume-takes-key-with-other-terms.md) and [forgets what to name](bugs/second-file-wipes-what-resume-must-name.md).
[A live tenant is shut](bugs/import-shuts-live-tenant-with-a-schedule.md), [`each` skips every object](bugs/later-place-of-each-outlasts-restore.md), and [a header has an erased id](bugs/export-header-keeps-erased-id.md).

**Leads.**

- With `--fill-from`, a later place of `each` passes over the filled objects, and the earlier file's blocks are dropped.
- A file's crash block that names no tenant reaches other live tenants. An import says that a block is in force which the cluster has lifted.
- `--rehearsal` makes a rehearsal of every shut tenant that the header names.
- The feed adds `exact_key` to a published table, which would stop a logical replica that lacks it.
- The tests' `resume()` accepts `no-backup` and `unknown-setup` for every file, so a false doubt would pass. `backup erase` exits 0 with a remark if an earlier store has been renamed away.
- The known bug's test of a killed import became a plain test of the same outage, which is not fixed.

**Not tried.** A bucket, wrong clocks, a silent database, and a put-back under the feed.
