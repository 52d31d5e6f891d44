# `roost each`, and schedules

**Problem.** A model that tried Roost as a new user wrote a script of its own to mend a million objects. It could not say "Fridays at 10:00 in New York", and a timer that sets itself needs someone to start it.

## Schedules

| Option | Why not |
|---|---|
| One of Roost's own objects has the timer, and a node calls the app under a key | Keys last 15 minutes. An outage between the call and the note of it would fire twice |
| A hidden class in the app | It would enter the record of shapes, so dropping the last schedule would need `roost retire` |
| **A timer on the method's own object, set by a hidden method** | Chosen. One turn sends the message and sets the next timer, so once-only, moves, backups and failed work are those of any timer |

Setting the timer needs no state. Due timers run before any call, and an object's time never goes back, so "the first time after now" never skips a time or repeats one. Every node can therefore set it after each deploy, and nobody is elected to. A timer that rings checks its time against the present code, so a schedule that a deploy has changed or dropped does not fire by its old times.

**A trap.** `roost import` deploys the app before it shuts the tenant. A schedule would have made its object in between, and an import overwrites nothing. So that deploy is marked, and no schedule is set until the import has begun and the tenant is open again.

**Only deployed apps have schedules.** A compiled-in one would make its object on every fresh cluster, which could then take no whole import. A Rust class can still set its own timer.

`croner` reads the expressions, on the `jiff` that the sandbox has already. By default it fires `30 1,13 * * *` twice in the hour that clocks repeat, so it is told that a list is fixed times too.

## `roost each`

The run's place is kept in the cluster and not in a file, so a job that is started again on another machine does not begin from the first id. A finished run is remembered too: a command that is killed just after its last call cannot be told from one that is typed twice.

A batch of two seconds' calls, and 1,000 at most, is noted before it is sent. Batches do not overlap, so each waits for its slowest call and for one commit. On five local nodes of a debug build, `--rate 4000` gave 3,600 calls a second over 12,000 objects. Far objects will be slower, which was not measured.

Keys make a repeat of the last batch harmless for 15 minutes, and only for the same caller. After that nothing can tell which of its calls applied, so the command fails until `--accept repeats`. Messages from an object would have had no such limit, but they stay within a tenant, and could call internal methods.

**Still open.** An object that gives no answer for 30 s stops the run, and cannot be skipped.
