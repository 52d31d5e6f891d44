# Background work, in detail

This is how it worked at `adbfe750`, when these details [left the manual](../short-manual.md#the-second-cut). The code has the present values.

## Failed work

An effect stays listed while it is tried again. A `retry` then does nothing, and the callback hears of a `discard` only after that attempt's timeout.

Backoff starts at 250 ms and doubles with each failed try, to ten minutes. The tries that a move or `retry` brings on count too, so `retry` again once you have mended the cause. Deploying a fix is enough to run what was `unsupported` or `crashed`. The alert `RoostWorkIsStuck` fires after 30 s of `unsupported`, `crashed` or `exhausted`.

- **An object whose schema is newer than its owner's build** runs nothing. Its work is not tried. Each piece is listed as `unsupported` once it is due.

After 30 to 60 s under one owner its deadline is listed as `closing`, with what it waits for. `RoostObjectStaysClosing` fires two minutes later.

## Slowing timers

Timers are slowed too. An object *rests* if its timer sends to a receiver for which a request would be refused, or starts an effect while 12,288 wait, and it already has a message or an effect unfinished there. So does one whose timer adds to 4,096 of its own anywhere.
Its timers, retries, new effects and effects' callbacks then pause until that clears. All that is due still runs before each call or message that comes for it.

An object that keeps 50,000 refused sends puts off the next as `crashed`, which holds up that sender until you discard some.

Once an object has 200,000 unsent messages and pieces of failed work, its timers, callbacks and messages that would add more are put off as `crashed`. A message from an object that it is waiting to send to still runs, so two full objects cannot block each other.

## Answers and arguments

- In TypeScript the answer is also held to the called method's `returns`, as if that had returned it. That is the type that the call began with, or the method's present one if only that fits, or if it adds a member that a client could write back. A callback whose answer fits neither is kept as failed work.
- A client that has waited 4 s gets 503 `unavailable` with the outcome `unknown`, and the work goes on. Both clients then ask again under the same key.
  The key lasts until the callback has answered, and its lifetime starts again then.
- The wait outlasts moves, failovers, deploys, exports and a delete of the object. If a deploy makes the callback a plain one, its result is the answer.
- If an operator discards the callback, a client gets 500 `callback_dropped` with the outcome `unknown`. An object hears the refusal `callback_dropped`, though the call's first turn stands.

## Work that cannot be done

Work that could never be done fails its turn. Once a turn has committed, its work is never dropped in silence.

- A `send` to an invalid id fails the turn, and a request gets 422 `bad_arguments`. An `ask` commits, and its callback hears why. An id has 1 to 256 bytes and no control character: check it with `limits::is_valid_id` before you store it for later.
- A class name that breaks the same rule, or has a `/`, panics.
- Work for a class, a method or an effect that the build lacks is kept until a build has it.

Arguments, replies and outputs travel as JSON:

- An argument that JSON would change, such as a NaN or `Some(None)`, counts as a panic of the turn that made it. So does a variant of an untagged enum that would read as an earlier one and lose data.
- A reply or an output reaches its callback exactly, `Some(None)` included. If a reply has a NaN or an infinity, nests too deeply or has such a variant, its turn is undone and the callback hears the refusal `unfit_reply`. Such an output counts as a panic of its effect. Neither is checked if no callback awaits it.
- A reply that its own type cannot read is unfit too. Such an output is kept with its callback, and listed, until a build can read it.
- In an answer to a client, a NaN or an infinity fails the turn or `edge::json`, and `Some(None)` is sent as `null`.

A dependency may turn on serde_json's `preserve_order` or `arbitrary_precision` for your whole build. Neither changes which request counts as a repeat, or an effect's key, and a `Value` in arguments always has its members sorted.
With `arbitrary_precision`, though, a `Value` keeps digits that it would have rounded, which can make it another argument. And a turn fails on a fractional `f32` or `f64` inside a flattened, untagged or internally tagged type.

## The queue of effects

An attempt that returns an error or outlasts the effect's `TIMEOUT` is repeated with backoff, up to `MAX_ATTEMPTS`. By default those are 10 s and ten. A timeout may be up to 15 minutes, but keep it short: an attempt whose result is lost in a crash, or that fails or is cut off during a change of leader, is repeated only once it has passed. One that panics, or is cut short by a crash, is always repeated and does not count.

A node runs 1,024 effects at once, and the rest wait in order, on disk. Waiting uses up no attempt and none of its timeout.
A tenant's effect with fewer than 64 runs under way may use one of 128 spare places, so one whose server hangs holds up no other. The last 32 are for tenants with fewer than 64 runs in all.

To spare a service, give the effect `MAX_AT_ONCE` or `MAX_PER_SECOND` (`maxAtOnce` and `maxPerSecond` in TypeScript). They count attempts, **for each node, tenant and effect**.
An effect runs on the node that owns its object, so the service can see the limit times the number of such nodes. For one limit in all, start the effect from one object, though after a move its old node's runs go on too.
Starts are evenly spaced. Those that wait hold up no other effect, but they count towards the next limit.

Once 8,192 wait, the node is `overloaded`. A request whose turn would add a message, or an effect that must wait, then gets 429 and changes nothing, unless its tenant has less than an even share of those that wait. Messages count because they often lead to effects.

Timers, callbacks and messages that were accepted are never refused, so they can make the queue longer. If a message does, requests that would send its receiver another get 429 for 5 s. Timers are slowed.
After a failover or a move, an effect that was waiting joins its new node's queue within 5 s, or 1 ms for each that waited if that is longer.

## Timers

A timer that is due runs before any later call, message or callback of its object, and is then outside the budget.

Timers of objects that nobody calls run in order of time, as the budget allows. After a flood they can be late. Snapshot reads and
watches then turn to the owner, which runs the timer first, so they show its effect within 2 s.

## Waiting mail

Mail stays in its sender's shard until another shard has answered for its receiver, so much can wait for a metro that is down. No step handles all of it:

| Work | Pace, for each shard |
|---|---|
| A new leader reads the mail that waits | 512 rows or about 1 MiB every 5 ms |
| Shards are reminded of the receivers that they have not answered for | About 256 receivers every 8 ms. A silent shard is asked for one, twice a second |

The shard serves while it reads. New mail for a receiver whose earlier mail is still unread waits behind that, and other new mail leaves at once.

## Idempotency keys

An object's keys are stored in *generations*. Each collects new keys for one key lifetime and a minute, and is deleted as one range when its last key
has expired. So a key is kept for at least its lifetime, and usually at most twice that and two minutes. Whatever the time of day, none goes until a
member's monotonic clock shows it to be 15 minutes old. That count goes with a move, less up to 30 s, and begins again after a restart of every member.

## What a serving thread waits for

| It may wait for | It never waits for |
|---|---|
| A read of the store that misses the page cache | A sync, a checkpoint or a merge |
| A handler, until it counts as slow | Standard error |
| | The cluster configuration, certificates and other files of the node's folder |
| | The rows for a copy of a shard, and those of a moving object after its first page |
| | A name to be resolved, an effect or an edge handler |
