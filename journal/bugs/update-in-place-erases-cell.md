# An update in place erased an optional cell

Found by a model tester, whose part was TypeScript apps.

**How it showed.** `this.order.update((order) => { if (order) order.paid = true; })` passed `tsc`, answered 200 and erased the order.

**Cause.** `update` stores what its function returns, where Rust's changes the value in place. TypeScript lets a function with no `return` stand for one with an optional result.

**Fix.** `update` throws if it gets `undefined` back and the cell has a value. `null` still clears it.

We thought of storing the value if the function had changed it. But a second payment changes nothing, and then looks the same as `() => undefined`. The mistake would pass its first test, and erase or fail later.

**Apps that 0.3.0 deployed.** We first held that the host cannot mend these, since it gets the same `set` from `update(() => undefined)`, which rightly clears a cell.
But it can replace their `update`: the SDK passes each instance to `Object.entries` as it loads, which shows the host its cells. The turn fails only if the function's source shows that it takes the value, and is a block with no `return`.

**A fix that failed.** At first the source had to show that it meant to clear the cell. A model tester found right functions that failed: a ternary in an `if` or a `switch`, a comment before `undefined`, a function declared after the `return`, and a bare `return`. An order's last seat was never freed.

**What stays.** With the old SDK, a function that has a `return` elsewhere, or is one expression, still erases the cell if it gives nothing back. It looks like one that means to.

**Cost.** An app that cleared a cell by returning `undefined` must return `null` once it updates its SDK. With the old SDK, one that clears it by a block with no `return` must use `set`.

**Tests.** "an update that returns nothing fails its turn, and null clears the cell", and `an_update_that_forgets_to_return_erases_nothing`. `known_bug_an_update_that_returns_on_another_path_erases_nothing` shows what stays.
