# An update in place erased an optional cell

Found by a model tester, whose part was TypeScript apps.

**How it showed.** `this.order.update((order) => { if (order) order.paid = true; })` passed `tsc`, answered 200 and erased the order.

**Cause.** `update` stores what its function returns, where Rust's changes the value in place. TypeScript lets a function with no `return` stand for one with an optional result.

**Fix.** `update` throws if it gets `undefined` back and the cell has a value. `null` still clears it. The host sees only a `set`, so this needs a new deploy.

We thought of storing the value if the function had changed it. But a second payment changes nothing, and then looks the same as `() => undefined`. The mistake would pass its first test, and erase or fail later.

The host cannot mend an app that 0.3.0 deployed. It gets the same call for this mistake as for `set(undefined)` and `update(() => undefined)`, by which an app of that release may rightly clear a cell. To refuse it would stop right apps as their nodes are upgraded.

**Cost.** An app that cleared a cell by returning `undefined` must return `null` once it updates its SDK.

**Test.** "an update that returns nothing fails its turn, and null clears the cell".
