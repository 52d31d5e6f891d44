# Sandbox, in detail

This is how it worked at `adbfe750`, when these details [left the manual](../short-manual.md#the-second-cut). The code has the present values.

## Absent values in the SDK

A value that code reads and hands back as the same type is unchanged. An `optional` with no value is null in JSON, and `undefined` in code.
So for an optional type, `undefined` is a value: a record keeps that entry, and `withDefault` fills in only a member that the object does not have.
`t.json()`, which is also the type of a result with no `returns`, follows `JSON.stringify` in leaving out what is `undefined` and in calling `toJSON`. But it keeps such an entry or member as null, if the handler has been given one of that name.

## Fetches

A connection is kept for 4 s, for the same tenant and server. Each request is checked afresh against the host's addresses and `private_hosts`.
One that may have been received is never sent again, so it fails if the server closes the connection just then. `User-Agent` is `roost` unless you set it.

A response has at most 8 MiB and is decoded if it comes in gzip, deflate, Brotli or zstd. It then has no `Content-Encoding` or `Content-Length`.
One that is partial or broken, or would decode to over 8 MiB, keeps its bytes and headers. You can read its status and pass it on, but `text()` and `json()` throw.
A redirect is returned, not followed. With `redirect: "follow"` or `"error"`, it rejects the `fetch`.
To pass a body on, write `fetch(url, request)` or `new Response(answer.body, answer)`. A `body` is whole, and no `ReadableStream`.

A `fetch` that a handler has not awaited goes on for up to 30 s, and is dropped just before an effect's `timeoutMs`. It never changes the result.
A failure waits for it, and so does the result of an effect that has a callback, so nothing is sent after a callback has heard. Abort it with its `signal` to end sooner.
Other results go at once, and an app keeps the latest 1,024 such fetches on each node.
A route does wait for its calls of objects. None of the handler's code runs after it has returned. A call that fails then is logged, and so is a rejection that nothing has handled.

## Limits

- One value that leaves the sandbox: 8 MiB, and 120 levels. A result may have 123, for the sake of a page
- An effect's or route's timeouts, fetches and calls: 1,024 at once, and 32 MiB sent in all

A turn also has the limits of a Rust one, but runs out of CPU time first: after about 9,000 small rows.

An integer must be below 2⁵³ in size. NaN, infinities, `Map`, `Date`, `bigint` and half of a surrogate pair are refused. A member that
`t.object` does not list is left out. `t.json()` holds a long decimal as the nearest double, and sorts members by name.

The web APIs are `URL`, `URLSearchParams`, `TextEncoder`, `TextDecoder`, `Headers`, `crypto` with `subtle`, `structuredClone`, `atob`, `btoa`,
`console`, `setTimeout`, `EventTarget`, `AbortController`, `fetch`, `Request`, `Response`, `Blob`, `File` and `FormData`. Bodies are whole. There are no streams,
no `setInterval` and no modules of Node's. An app's `src/tsconfig.json` makes `tsc --project src` refuse any other global, unless a library's types bring it in. jose, luxon and Hono run.

- `Intl` has only `DateTimeFormat`, in `en-US` and any IANA time zone. `tsc` does not know that. It and `toLocaleString`, `localeCompare` and their kin throw at a locale or an option that they would ignore. luxon reads the time to check a zone, so a `read` cannot use it with one.
- The host does Ed25519, and checks signatures of ES256, ES384 and RS256 to RS512. All else in `subtle` runs in the engine, where ECDSA and RSA take tens of milliseconds.

## What it does not stop

It contains mistakes in an app's JavaScript, and has not been reviewed as a defence against a hostile tenant. The engine's modules are trusted,
so a node runs only those whose hashes it knows: the ones that Roost's SDKs have used.
An app runs only on its own tenant's objects, and can be held to a quota of CPU time. Each of its turns may still hold up a thread that other tenants share, for 35 ms, or 175 to read a large page.
Nothing limits how much it stores. Its deployers have an hourly allowance, but every node keeps each of their deploys in its configuration for good.

## How it works

1. esbuild bundles the app. The engine comes from the npm package `quickjs-wasi`.
2. The engine's WebAssembly is rewritten so that each store marks its 256-byte *card* of memory, and each loop burns fuel. Then wasmtime compiles it.
3. The app's top-level code runs once. The memory that it leaves is the *image*.
4. A turn runs in its thread's own instance. The marked cards are then copied back from the image, so nothing in memory outlasts a turn.
5. When an effect or a route waits, the 64-byte lines that it has changed are saved, and it goes on later on any thread.
6. Each route and effect of each tenant has its own threads: as many as it keeps busy, up to one for each core and 16 in all. All but a route's first have a lower priority than the node's own.

The host checks each value against its declared type. The sandbox has no files, sockets or environment, and `fetch` goes through the node.

## How a deploy works

1. The command stores each file that the cluster lacks, as an object of Roost's own that is named by its hash.
2. It has every node fetch the files, check them and load the release.
3. It records the deploy in the cluster's configuration. Its place among the changes is the *deploy number*, and nodes hear of it as of any change.
4. Each node switches to that number. A tenant whose release it has not loaded runs no code there until it has. Each shard that it leads stores the number in one row, and answers wait for that to commit.
5. A channel between two shards tells the number ahead of any object or message. A leader whose node is below its shard's number runs no deployed class.
6. All that feeds or proves a snapshot copy carries the highest number that its sender knows. A node below that runs no deployed class on a copy.
   A watch takes an owner's answer only if it was made under its own node's number.

## Cost

CPU time of a whole turn, with its rows in memory. *Large* adds zod, jose and Stripe's library, for a bundle of 1.8 MB.

| | Rust | TypeScript | Large |
|---|---|---|---|
| An empty turn | 0.5 µs | 2.3 µs | 2.6 µs |
| A hold | 3.4 µs | 21 µs | 21 µs |
| A refused hold | 1.7 µs | 17 µs | 17 µs |
| A scan of 10 rows | 4.5 µs | 50 µs | 39 µs |
| A scan of 1,000 rows | 0.31 ms | 4.0 ms | 3.4 ms |
| A value of 1 KB of text | 2.2 µs | 16 µs | 14 µs |
| A value of 1 MB of text | 0.9 ms | 14 ms | 6 ms |
| A value of 10 objects | 7 µs | 47 µs | 49 µs |
| A value of 1,000 objects | 0.7 ms | 5.1 ms | 4.3 ms |
| Loading the bundle | | 8 ms | 225 ms |
| A thread's first turn | | 1.1 ms | 7.5 ms |

These are the medians of three runs on a busy AMD EPYC machine, built without link-time optimisation. Runs differ by up to a half. A hold makes
three reads and two writes, and sets a timer. A value is taken as an argument, stored, read and returned.

A node with a small app listens 0.09 s after it starts, or after 1.0 to 1.4 s if it must first compile the engine (three starts of each kind).
