# A user who skipped the queue could hold seats

Covers K37. The manual admitted it, and a model found it there when it listed the known bugs.

**How it showed.** In a sale with a queue, a user who had never joined held ten seats for ten minutes, and could do so again. Only the checkout asked the queue.

**Cause.** A turn cannot wait for another object, and the hall knew nothing of admissions.

**Fix.** The queue sends the hall its admitted buyers, in order and in pages, and the hall refuses any other user with `not_admitted`. `progress` and `position` show an admission only once the hall has answered,
so a buyer who is told to come in is never refused. The hall answers with how many it has, so one that was deleted is told again. A queue that is already open first indexes its buyers by position, and its hall
refuses nobody until it has all who were in. A new sale's hall is guarded from its first turn.

**Options.**

| Option | Against it |
|---|---|
| Grant the hold, ask the queue, and take it back | A skipper keeps seats for each round trip, and a confirmed hold vanishes |
| Hold through an edge handler | Programs call `hold` directly |
| The hall polls the queue | A write every second in every hall, for ever |
| Guard as soon as this build runs | A queue on a node of d031bd6 admits without telling, and the hall then refuses rightful buyers. The hall cannot tell them from skippers |

So guarding waits for `finish-upgrade`, for which the SDK gained `is_upgrade_finished`. Until then the shop sends and stores nothing new.

**Wrong turns.** A queue that exists cannot be the sign, since any user can create one by joining, and would close a hall that has none. A pace is, as only a server sets it. At first the hall answered the queue's
greeting with a message of its own, which made an import cycle. The queue now asks for `counts`. That also leaves a paced queue with no hall at one version for each ring, which the audit checks.
A checkout that follows `admit` at once would have failed while the hall had yet to hear, so a position says `admitting` meanwhile.

**Tests.** `a_user_holds_seats_as_soon_as_the_queue_admits_them_and_not_before`, on real processes, failed before the fix. Larkspur's `admission.rs` has the rules and the backfill. Both tests of `earlier_releases`
carry a queued sale from the old binary through the upgrade, one of them through a mixed cluster and a rollback too.

**Cost.** An admission shows one round trip to the hall later, and not while the hall is unreachable. A buyer takes two more rows. Neither was measured. A queue that has no pace, and is admitted by hand, guards its hall only after
`guard_hall`: its callers, `roost bench` among them, expect an admission to show as soon as `admit` answers.

**Since then** [the hall asks its queue](../halls-never-guess.md), and holds wait for the answer. That closed the windows above.
