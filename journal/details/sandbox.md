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
