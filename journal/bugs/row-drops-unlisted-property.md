# A TypeScript row lost a property that its type did not list

A model listed it from the manual, which described it.

**How it showed.** `set({ ...order, paid: true })` succeeded and stored no `paid`, if the `t.object` lacked it. TypeScript lets a value have more than its type.

**Cause.** The host read only the listed properties.

**Fix.** A method that stores such a value fails, and the error names the property. Only a bundle that says `storesWholeValues` among its exports is held to that, so no running app begins to fail as its nodes are upgraded. 0.5.0 ignores the export, and loads the bundle.

| Left as it was | Why |
|---|---|
| Results | A narrower type is how an app hides a property |
| Migrations, and the properties of a union's other variants | To drop them is what the code means |
| Messages and timers | Passing on a method's own arguments to a narrower one is common, and hides no state |
| A client's arguments | An open tab must be able to call a build that has dropped a property. Rust does the same |

**Cost.** Each stored object's keys are listed once. That was not measured.

**Test.** "a row with a property that its type does not list is not stored".
