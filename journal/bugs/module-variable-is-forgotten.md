# State in a variable outside its class was forgotten

A model listed it from the manual. The same mistake in [a `#` field](private-field-is-forgotten.md) sold a seat twice.

**How it showed.** A method kept holds in a `Map` at the top of its file. The deploy and each call succeeded, and the map was empty in the next turn.

**Cause.** Memory is put back after each turn, and nothing looked for such a change.

| Option | Verdict |
|---|---|
| Fail a turn that changes the image | Every reference count and every library's cache changes it |
| Freeze modules' values after loading | A `let` cannot be frozen, and the failure would come in production, on a rare path |
| **Read the app's own files as it is bundled** | Built, with `acorn`. Nothing changes at run time, so 0.5.0 loads the same bundles |

**Fix.** The bundler refuses an assignment to a module's variable, or a change of a collection that one is declared as, in a handler, its class's methods, or a function of that file which they call.

**What stays.** Aliases, `globalThis`, and functions of other files.

**Cost.** One more package for the bundler, and a second parse of the app's files.

**Tests.** "an app whose handler changes a variable of a module is not bundled", and the one after it.
