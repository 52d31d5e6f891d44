# Reading a value and setting it again lost its nulls

Found by a model tester, whose part was TypeScript apps.

**How it showed.** A hall kept its seats in `t.record(t.optional(t.string()))`, with null for a free one. One sale deleted every other seat. A change of title turned `limit: null`, declared as `t.withDefault(t.optional(t.int()), 4)`, into 4.

**Cause.** The host gave an optional's null to the code as `undefined`, and took `undefined` back as "left out". The two directions were written apart, and no test required one to undo the other.

**Fix.** The host now tells a member that is missing from one that is `undefined`. For an optional type, `undefined` is a value. A null that has a default is given as a member that is there and `undefined`, so a spread keeps it.
That is all in the host, so deployed apps get it. An initial value or a default reaches the host as JSON, so the SDK now writes its undefined optional parts as null, which needs a new deploy.

Our first fix stopped there. But a method with no `returns` has the type `t.json()`, so it still answered the seat map without its free seats. The host now notes the names under which a run was given such a null, and `t.json()` keeps those.
An app's own `JSON.stringify`, and so `Response.json`, still drops them, as the language says.

Reading the code for the law showed one more breach. An optional member named `constructor` or `__proto__` read as what every object inherits. That is fixed too.

| Other option | Against it |
|---|---|
| Give the null as `null` | The static type says `undefined`. In a deployed app, `limit === undefined \|\| sold < limit` would turn false |
| Refuse `withDefault(optional)` at a deploy | Deployed apps have it |
| Keep every `undefined` as null in `t.json()` | Every result with no `returns` would gain members |
| Mark the objects that the host gave | A copy or a filter would lose the mark |

**Cost.** Apps that are deployed already change with the node's binary, before `finish-upgrade`, so during a roll the result depends on the node. A second model tester showed the first two of these on an app of 0.3.0:

- `{ limit: undefined }` stores null where it stored the default. That includes `{ limit }`, where `limit` is an optional argument that the caller left out.
- `{ ...holds, A1: undefined }` keeps the entry of a `t.record(t.optional(…))`, as null, where it removed it. So `Object.keys` counts a released seat.
- In `t.json()`, an undefined member is kept as null if the run was given a null under the same name.

The host cannot tell these from a value that is handed back. Such code must leave the member out, or `delete` it, before the upgrade.
Taking a member that is undefined makes one more call into the engine, which we did not time.

**Tests.** `round-trip.test.ts` makes 200 types from eight seeds, and sends six values of each through a cell, a table, a list, arguments, a message and a callback. Each seed fails on 0.3.0's binary.
