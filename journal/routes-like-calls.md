# A route keeps a call's promises

## The problem

Model testers broke no promise by direct calls, and ten by routes. Each had one cause: a call carries something that a route's request or answer had no place for. The options below were weighed by reasoning, and only the last of each table was built.

## The proof

A client knew a route's answer by `Roost-Time`, or by an error's form, or by asking for a refusal and looking for `Roost-Timed` on that. A cache replays the first two. A 503 lacked the third, and a page could be shown none of them.

| Where the word goes | Against it |
|---|---|
| `Accept`, as for a call | That header is the handler's to read. And a route may allow caching, so a good CDN would fail every request |
| The same, and no echo is needed if the answer allows caching | The client would again guess, and a cached answer is behind the session |
| A line before the body | It passes any proxy, but breaks compressed bodies, and a `HEAD` or a 204 has none |
| **The query, and back in `Content-Type`** | Built. No cache has the URL. nginx drops the type of a 204, so such answers repeat it in a header |

Calls still do without the echo behind a proxy that is shown to drop it, since they have a form. A route has none, so there its answers count for nothing. Nodes keep `Roost-Timed` for clients of 0.5.0.

**Cost.** A page on another origin pays a preflight for each `GET` by `roost.fetch`, as it did for each write. No CDN answers those. A new client cannot use the routes of a 0.5.0 node.

## The session

| Option | Against it |
|---|---|
| Read owners for 2 s after any route, and ask no route for copies within 2 s of any answer | A server with one client, or a page that polls, would never use a copy again |
| List each object and version in the answer | A trusted call would show secret ids, and whether an account exists |
| A fast digest in place of the id | A user could pick an id that shares the hall's, and raise a server's floor for it |
| The client sends its versions | A busy one has thousands |
| **List a SHA-256 of each object that the caller may call, and check afterwards** | Built. The first option covers what cannot be listed. A read that was behind is sent again, so a write never asks for copies |

**Cost.** The Rust client takes a SHA-256 for each handle, which was not timed. In TypeScript one took 7 µs on a machine at three times its load, beside 17 µs for a call, so a session goes by paths until a route has named an object.

## Repeats after a deploy

The handler writes a call's arguments and chooses its rights, so both can change between two copies of one request.

| Option | Against it |
|---|---|
| File trusted calls under the asker's name | A user could use up, by a direct call, a key that the handler has made. And 0.5.0 would not find them |
| Compare the client's request in place of the call | A handler that picks the first free seat would get the answer for seat 7, and tell its buyer seat 9. Rolling deploys are when repeats happen |
| **Look under both names. Take a call for a repeat if the request is the same, the code is other, and one call's values are all among the other's** | Built |

A null counts as a value. For a while it did not, so that a deploy could begin to pass an old optional argument. But [no owner can tell that](bugs/optional-argument-gets-other-answer.md) from a handler that passes a value or none as the state decides.

A deploy that changes a value, or renames an argument or the method, still gives `key_reused` with the outcome `unknown`. No owner can tell that from the handler that picks a seat.

**Cost.** A route's keyed call has about 20 bytes more, and 5 for each argument, on the wire and in its record. A new one looks up one more row. A direct call pays nothing. All of it needs wire version 9.
