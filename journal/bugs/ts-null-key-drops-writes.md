# With `key: null`, the TypeScript client acknowledged writes and dropped them

Covers `edge-leads/ts-null-key-drops-writes`. Found by the model tester of the edge's leads.

**How it showed.** 45 calls of `cart.add` with `key: null` all succeeded, and the cart had 1. A promise or an `ArrayBuffer` as the key did the same.

**Cause.** The client trusted the compiler. It tested only for `undefined`, and made text of anything else, so all such writes shared the key `null`.

**Fix.** Each value from the caller is checked before anything is sent (`inputs.ts`, `json.ts`). A null option is left out, since `headers.get` gives one.
Anything else of the wrong kind is a `TypeError`. Exact numbers still stand for their digits, since programs pass them as ids.

| The same mistake | Did |
|---|---|
| `delete({key: null})` | Made a second deletion do nothing |
| An id or class of `null` or `undefined` | Named one object for all callers |
| A key, or a signal, in place of the options | Was ignored |
| `snapshot: "false"` | Allowed a stale read |
| `timeoutMs: "5000"` | Was joined to the time as text |
| `token: null` | Sent `Bearer null` |
| `NaN`, a `Map` or a promise in the arguments | Arrived as `null` or `{}` |

The Rust client had the last one too, for NaN and the infinities. It now uses the SDK's check. `json!` makes them null before the client sees them, which nothing here can find.

**Not done.** Unknown option names are not refused, since a typed program may share one object between calls and reads.

**Test.** `inputs.test.ts`, each test of which failed before, and `a_number_that_json_would_turn_into_null_is_refused_unsent`.

**Cost.** Arguments are written through a replacer function, which is slower than plain `JSON.stringify`. It was not measured. An id that is an object with its
own `toString` must now be converted by its caller. The Rust client depends on `roost-sdk`, so it takes longer to build.
