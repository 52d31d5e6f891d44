# Reads that could be written back

After a rollback, [a turn that met a newer member could not write](members-that-a-build-lacks.md), but it could answer a read without the member.
We had filed that as a client's loss in a copy. A script on real processes showed worse: a client read a scanned ticket under the old release,
and saved it with a new price once the new release was back. The same row lost `scanned`, with 200 at each step.

| Option | For | Against |
|---|---|---|
| Guard the write | Reads go on | A newer client sends `null` for what it did not read, which is also how it clears a member |
| Refuse every read that meets the member | One rule. The mark on partial results could go | Every row that the faulty release wrote is unreadable, so a rollback is an outage |
| Refuse it if the old build's own argument has the same struct | Needs no record | A `put` that takes less than is stored would stop reads, and one that only the newer build has would not |
| Refuse it if any build has the member in an argument | Chosen. Members that only the app sets, such as counters and states, cost no reads | An app with a `put` and a `get` of one type has the outage for those rows, until it rolls forward or retires the member |

The last was [once rejected](bugs/edge-move-loses-member.md) for that cost. A loss is worse than a wait.

## What counts as an argument

The record already has each method's arguments from every build, so nothing new is stored or sent. Members go by name, in any class, since a value can pass from one to another.

| Case | Counts | Why |
|---|---|---|
| A whole argument of that name, as in `edit(cents, scanned)` | Yes | A client fills it from what it read |
| An argument of any JSON, or one that hides its members | For its own class | It may be the row. Counted everywhere, Larkspur's `register` would stop every class |
| An internal method | No | No client reaches it. But only the newest build's public methods are listed, so one that the running build lacks counts |
| A method that was retired | For its own class, until the next deploy | Retiring forgets its arguments, and the manual advises that after a rollback |
| JSON inside a string, or another name | No | Nothing shows it. The generated tests use this as their planted bug |

A client whose own types lack the member drops it under any build, and so does one that keeps its copy until a later build first takes the member. No node can see either.

## What trying to break it found

- **An old route with a newer owner.** In a rolling deploy or a trial, the owner answers whole, and the old handler's type drops the member on the way to the client. That call now fails by the same rule.
- **The first member found hid the second.** The search stopped at a member in no argument, and passed a row that also had one in an argument. There are now two searches.
- **A Rust `Json` argument left no trace** once a later build dropped its method. It is now recorded, as TypeScript's was.
- **A snapshot read said `unavailable`** at once, even if the owner's build could have answered. It now goes to the owner. A watch still stalls, and says so, until its own node can read the row.

We had expected to delete the space that ends a partial result. It stays: reads of members in no argument still go on, a handler must not move such a value, and owners of 0.4.0 send it for every member.

## Members that no row's type shows

A model tester kept the member in a new cell, and then in a row of any JSON. The old build met no row with a member that its type lacks, so it answered, and the write-back cleared the member.
We first thought that a fix needed each read's result in the record. The arguments are enough, if the wait is by object.

| Option | Verdict |
|---|---|
| Record results | Exact, but new stored state, which must wait for `finish-upgrade` |
| Stop reads of any object with data in a lacking field | Most rollbacks would be an outage |
| The same, only while the build lacks a client's argument or a member of one. Untyped rows go by that name | Chosen. An object with no such data is served. One with it waits in every read, even an unrelated one |

The search for a lacking field is a scan of one row, so a watch depends on that field too. A write whose result has a JSON object waits as well, since a client can write that back.
Most releases add a method and a field. So a method that the build lacks altogether counts only by its new names, and only for a field of such a name.
We first compared whole arguments only with the newest build, and a test showed that a mended older build is itself the newest. Any build now counts, within the class, so a deploy that drops an argument and a field waits for `roost retire` too.

**Still missed:** a member sent inside an argument of any JSON, and kept in one of those two ways. Both builds then have the same arguments.
To count every such class would stop its reads after a forward deploy that merely drops a field, since the record does not say which build came last. [Recording results](the-last-four-losses.md#answers-that-lack-a-member) later closed that.

## Entries beside a variant

0.3.0 recorded no map beside an enum's variant, so an unknown member there may be an entry. 0.4.0 guarded it only at schema 1, since past that it may be what a migration left.
It is now guarded at every schema, for reads too, because the same record cannot show the map in an argument either.

That alone would have stopped any app that drops a member of a variant and converts its rows lazily. To retire such members as the schema rises would change the record, and so wait for `finish-upgrade`, too late for past migrations.
But the list of changes still has every earlier manifest. A member that a lower schema had by name is taken as retired when builds are judged, and exports carry that.
One that another variant still has must be retired by hand, since variants share their paths.

## Flattened options

A build with a [flattened `Option` that is never `None`](bugs/flattened-none-reads-as-some.md) is now refused outright. Comparing serde's own round trip with the check of 0.4.0 showed what that missed:
a map, a `Value`, an untagged enum, a boxed option, arguments, results, effects, and every type without `#[data]`.

No schema shows the last, so the type is tried on a sample. A member of the wrong type would also have flagged lenient readers. A member given twice does not, since serde rejects that before any reader runs.
The trial cannot see inside an untagged enum, which hides errors too, or a result, which need not be readable. Nor can it tell a required member from one with `default` and `skip_serializing_if`. `#[data]` covers all three.

## Evidence

`write-back.test.ts` generates 24 pairs of TypeScript types, and `rollbacks.rs` takes Rust's forms through three builds, 60 seeds each. Both check that no read waits if the member is in no argument.

On five real processes, 64 clients read 40 tickets from owners, snapshots and a route, and wrote each back. Meanwhile the app went through four rounds of a rollback, a killed node, a trial and a deploy. Each build ran once.

| | Reads answered | Of those, without the member | Tickets that lost it |
|---|---|---|---|
| 0.4.0 | 11,961 | 11,523 | 40 |
| Now | 2,860, and 776 were told to wait | 0 | 0 |

Turns that meet no lacking member run no new code, except that a class past schema 1 with a tagged or flattened enum now parses and writes each row once more. That was not timed.
