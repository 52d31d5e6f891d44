# Changing a class, in detail

This is how it worked at `adbfe750`, when these details [left the manual](../short-manual.md#the-second-cut). The code has the present values.

## Values that would not read back

A value that could not be read back fails its turn, as a panic does. That means a NaN, an infinity, `Some(None)`, nesting past 127 levels, a variant of an untagged enum that would read as an earlier one and lose data, or a flattened option that would read as `None`.
A build is refused if a row, an argument, a result or an effect has a flattened `Option` of a map, or of a struct that requires no member, since serde reads its `None` as `Some`. Without `#[data]` that may show only when such a value is first written, and that turn then fails. Flatten that type itself, which reads the same rows.

## Stored types

Below, a *field* is a cell, table or list, and a *member* is a field of a value in one. In `hall.tickets.note`, `tickets` is a field and `note` a member.

| Change to what is stored | Needs |
|---|---|
| A new class, field or method | Nothing, and it can be rolled back |
| A new member that is an `Option` or has `#[serde(default)]` | Nothing. After a rollback, calls that meet it may wait |
| Another name for a Rust type, another order of members, comments | Nothing |
| A renamed field or member, another type (even `NonZeroU32` for `u32`), a new variant, a required member added or removed | A higher `schema`, and a migration |
| Other keys for a map, such as one more variant. `skip_serializing_if` on a member that was required. A new member of a `deny_unknown_fields` type in an untagged enum. A member added or removed beside a flattened map, which takes a removed one as an entry | The same |
| Another key type for a table, or a cell, list or table in place of another | A field of another name, which a migration or later turns fill |
| More words for a table's `t.enum` key, or `t.string()` in its place | A higher `schema`. With fewer words, it is another key type |
| A class or an optional member removed, even with a higher `schema`. A new `skip_serializing`. A field removed while another is added | `roost retire hall`, or `roost retire hall.tickets.note`, first |
| `serde_json::Value` in place of `Json`. Past schema 1, `deny_unknown_fields` taken off a variant that comes before an untagged enum's map or `Value` | `roost retire` first, for the place that the refusal names. A rewrite then rounds long numbers, or drops unknown members |

No check sees a change of meaning, such as dollars to cents or another default.

Two changes are admitted, though they would misread some values: a required member added to a `#[serde(flatten)] Option`, and one that lets a variant of an untagged enum take a later one's values, such as a new default.
Work with such a value is kept. A call that reads such a row gets 503 `old_build`, even in a migration, and `roost status` lists the member that would be lost. Roll back, overwrite the row, or retire that member.
The same can befall a large row with hundreds of different values that the build reads and no longer writes, since checking them all would take too long.

### Members that a build lacks

Suppose that you add `note` to tickets, and then roll back. The old build would drop the note of any ticket that it rewrote. To prevent that, these wait for a build that has the member:

| What has the member, at any depth | What waits |
|---|---|
| A row that a turn reads or overwrites | The turn. Only a client's read goes on, and only if no client could write the member back. A `remove` of a row that was not read goes on too |
| An argument, a callback's outcome or an effect | The call, or that piece of work |
| The body that an edge handler reads with a type | The request |
| A JSON body that it reads in another way, such as `request.json()` | Its writes by the methods that take the member in another build |
| A result that an edge handler gets, or a row that was read for it | Its later writes. The call itself, if a client could write the member back |
| A body or a result that TypeScript takes as `t.record()`, or as `t.json()`, which is the default for results | Its later writes by those methods, or to the class that stores the member |
| A body or a result whose TypeScript type lists the member | Its writes, once it passes the member to one of those methods where the argument's type drops it |

A call gets the retryable 503 `old_build`, or `NoSuchMethod` in a `World`. Other work is kept, and its error names the member.
A null does not count if the member is a plain `Option` of a `#[data]` type. Members are matched by name, so where a shape is ambiguous, as
in an untagged enum, a turn may wait without need.
The entries of a flattened map are one member, named as in `hall.tickets.*`.
In a stored Rust enum that is flattened or has a `tag`, any unknown member holds up reads too, unless a lower schema had it.

A client could write a member back if, in any build, a method that is not internal has its name as an argument or inside one. So it could if a method of the same class takes any JSON, even inside an argument.
Other reads go on, and leave the member out. Roost cannot follow a member that a client sends under another name or inside a string, that the client's own types lack, or that is stored as any JSON and that no type names.

A newer build may keep a client's member where no row's type shows it: in a field that this build lacks, or in a map or any JSON. An answer waits if its turn finds data there, and another build's answer may have had it.
That goes for a read, a write whose result has a JSON object, an `ask` and a callback.

| This build lacks | The answer waits if | Until you retire |
|---|---|---|
| A member of that method's result, which a client could write back | The turn meets that name in such JSON, or the object has data in a lacking field | The member, as in `hall.get().note` |
| An argument, or a member of one | The same. An argument that the newest build lacks too counts only in its own class | That, as in `hall.put().ticket.note` |
| A field | The object has data in it, the method's result is any JSON, and the class takes any JSON or has lost a method with arguments | The field, as in `hall.notes` |

A deploy that removes one of these counts as a rollback does. `roost deploy` names them, and `roost status` names each that has held up an answer.
Results are recorded from `roost finish-upgrade` on.

`roost retire hall.tickets.note` ends the wait, for arguments and effects of the same struct too. **A rewrite then drops the member.** It is
protected again as soon as a node changes to a build that has it. A member that is written and never read, as with `skip_deserializing`, holds nothing up.

### Changing arguments and effects

Timers, messages, callbacks and effects wait with their arguments, and no migration reaches those.

| Change | Result |
|---|---|
| One that makes old values unreadable: another type, a renamed argument, a new required member | The build starts, and such work is kept until a build can read it |
| One that would read them as something else: a member gone while an optional one is new, a list for a set, a float for another number | The build is refused, whatever its `schema` |
| A struct for a list or a tuple, a word that `#[serde(other)]` takes, or a value that a `Value` or an untagged enum would round or shorten | The build starts, and such work is kept. So is an `on_leave` |
| An optional argument removed, or rolled back | Work runs if the argument is null. Otherwise it is kept until `roost retire 'hall.lapse().note'`, and then runs without it. Run that again if you ran it before a restore, or before the upgrade from 0.3 was finished |
| A member removed | Work that has it is kept, and calls with it wait, until `roost retire 'hall.put().ticket.note'` or `roost retire 'effect(charge).note'` |

To rename a member, keep the old name as a `#[serde(alias)]`. Or, once no such work is left, have the cluster forget the old shape with
`roost retire 'hall.put()'` or `roost retire 'effect(charge)'`.

While a node's build has other arguments for a method than the newest build, arguments that it cannot read get 503 `old_build` in place
of 422. After a rollback that lasts until the next new build, or until the method is retired.

### Schemas

A shape comes from the type's JSON schema, and from nothing else. So each stored type, argument and effect needs one, or the class does not compile.

| Type | Give it |
|---|---|
| Your own | `#[data]`. Deriving `JsonSchema` yourself works too, but shows neither a member's `#[serde(alias)]` nor the width of its integer keys. |
| One with `serialize_with`, `deserialize_with` or traits written by hand | `#[schemars(with = "…")]` too, or the checks are of the wrong type |
| Another crate's | That crate's feature for `schemars`, or else `Opaque<T>` |

`Opaque<T>` is stored just as `T` is. **Nothing inside it is checked:** no build is refused for a change there, and a build that lacks one of its members drops it.
