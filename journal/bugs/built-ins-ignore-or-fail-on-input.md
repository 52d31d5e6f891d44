# Some built-ins ignored an input, or failed past any `catch`

Seen by two model testers, whose parts were TypeScript apps and the assumptions that Roost makes of libraries.

| How it showed | Cause | Fix |
|---|---|---|
| A `DataView` given to `digest` or `TextDecoder` stopped the run with a memory fault. So did `structuredClone` | The host made its own runtime, and skipped the package's `qjs_init`. We inferred that from all three faulting at one address, and did not read the C | The host calls `qjs_init` |
| `toLocaleString` ignored a time zone or a currency, and `localeCompare` its options | QuickJS has no `Intl` | They throw a `RangeError` |
| `setTimer` failed its turn for a time with a fraction | It took only integers | The time is rounded up |
| Half of a surrogate pair in a refusal became three replacement characters | Each of its bytes was replaced | It becomes one |

Our first plan for `DataView` was to wrap each function in JavaScript. That would have missed one inside an algorithm's options.

The check of locales is in the SDK, and so needs a new deploy. In the host it would have turned a deployed app's badly formatted price into a failed purchase.

**Tests.** `web.test.ts`.
