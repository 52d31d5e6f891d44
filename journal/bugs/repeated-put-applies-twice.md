# A repeated PUT applied twice if its handler ignored the key

**Found by** a model's reading of the Rust client, which repeats a `PUT` or a `DELETE` by itself.

**How it showed.** Two copies of one `PUT` under one `Idempotency-Key` claimed two vouchers.

**Cause.** A request's key protected only the writes to which its handler passed it.

**Fix.** The gateway gives such a request's other writes a key, made from the method, the target, the body and the request's key. Writes to one object share it, with a rising sequence.
A repeat gets the first answer only if that write is still the request's last to that object. Otherwise it gets 422 with the outcome `unknown`, and applies nothing there.

| Option, by reasoning | Against it |
|---|---|
| A key for each write | A handler holds a seat, fails, and releases it. Its repeat would be told that it holds the seat |
| The arguments in the key | A write with a timestamp would apply twice |
| Run a write that differs from the first | The same |
| `POST` too | No client repeats one whose outcome is unknown, and a caller could then switch off a handler's count of its attempts by repeating a key |
| Any key of a visitor's | Two visitors who send `1` would get [one answer](visitors-share-keys.md) |

**Cost.** One stored key for each object that such a request writes, and its writes to one object no longer overlap. A handler that was safe to run twice, but writes a timestamp or
writes one object twice, now fails on a repeat. A `PUT` that counts attempts counts exact copies once. A gateway of 0.3.0 gives no key. Nothing was timed.

**What is left.** A handler that mints an id writes another object at each copy: `known_bug_a_repeated_put_applies_once_though_its_handler_mints_an_id`. One that undoes a write through another object or under a key of its own is still told the first answer.

**Tests.** `a_repeated_put_applies_once_though_its_handler_ignores_its_key` and `a_repeated_put_is_refused_if_its_second_write_of_an_object_may_have_undone_its_first` failed before the fix, on real nodes.
`a_put_that_may_be_another_request_or_another_visitors_is_a_write_of_its_own` guards against going too far, and passed before too.
