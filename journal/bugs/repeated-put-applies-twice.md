# A repeated PUT applies twice if its handler ignores the key

**Fixed** by [refusing such a write](../route-terms.md#the-key). One earlier fix was tried, and undone.

**Found by** a model's reading of the Rust client, which repeats a `PUT` or a `DELETE` by itself.

**How it showed.** Two copies of one `PUT` under one `Idempotency-Key` claimed two vouchers.

**Cause.** A request's key protects only the writes to which its handler passes it.

**The fix that failed.** The gateway gave such a request's other writes a key, made from the method, the target, the body and the request's key. Writes to one object shared it, with a rising sequence.
A repeat got the first answer if that write was still the request's last to that object, and otherwise 422. A model tester then broke it on real nodes, with handlers that all work on 0.3.0:

| Handler | With the fix |
|---|---|
| Reads a count, and adds until it is 3. Its gateway is killed midway | The repeat's first write was taken for the first copy's. It answered 200 with the count at 2 |
| Notes a timestamp, then makes a debit and a credit under keys of its own | Every repeat got 422, so the debit stood and the credit was never made |
| Counts attempts at a PIN that comes in a header, and allows three | 100 PINs under one key counted as one attempt, and the right one got 200 |

The wrong guess was that a handler's nth write is the same write in each copy. It is not once the handler reads, since the second copy sees what the first wrote. The fix also let a visitor
decide whether a trusted write ran. A skipped write in a correct app is worse than a doubled one in an app that ignores the manual, so the fix was undone before any release had it.

| Other option, by reasoning | Against it |
|---|---|
| A key for each write | A handler holds a seat, fails, and releases it. Its repeat would be told that it holds the seat |
| The arguments in the key | A write with a timestamp would apply twice, and the count above would still stop at 2 |
| All headers in the key | It mends only the third row |
| Store the response of a run that ended, and give it to repeats | A client repeats when its gateway dies or is slow, so the first run has often not ended, and would still write twice. The repeat may reach any node, so each keyed PUT would need a read and a durable write of some other object, and fail while that is out of reach. And a handler that checks a cookie or a PIN would not run, so its answer would go to whoever sent the key |

Only the handler knows which of its writes are the same across copies, and `.key` is how it says so.

**Test.** `route_terms` in `roost-sdk` and `roost-sandbox`.
