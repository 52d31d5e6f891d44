# One visitor could get another's answer

Known at 0.2.0, where the manual only warned of it.

**How it showed.** Two callers with no token sent a public route the key `order-1`. The second got the first's voucher, and its write never ran.

**Cause.** All such callers have one scope of keys. That cannot change: a visitor's retry from another address, and a second visitor's equal request, are the same bytes.

**Fix.** The key is made to serve as the visitor's name. A visitor's keyed write is refused unless the key holds a random id. The SDK checks it, before anything is sent.
The request's own header is checked too, since a handler that hashes it or adds a hall's id would make `1` look random.

| Option | Against it |
|---|---|
| A scope for each address or connection | A phone that changes networks buys twice, and all behind one proxy still share |
| A scope for each `Cookie` or `User-Agent` | A cookie that changes between two tries applies the write twice, and first visits still share |
| A cookie that the node gives out | The first answer, which carries it, is the one that may be lost |
| Never repeat an answer to a visitor | An honest retry never learns what it bought |
| A least length | `order-2027-01-08-000123` is longer than a Nano ID |
| UUIDs only | It refuses the Rust client of 0.2.0, and pages that followed the manual with other random ids |

**What stays.** No test tells a random id from a constant that looks like one, or from the hash of a counter that a page has made.
The test can also refuse a short random id that happens to read as words and numbers. We reckon that at a few Nano IDs in a million, and did not measure it.

**A second look.** Another model tried to refute the argument, by reasoning, and could not.

- It holds for two requests that are the same bytes. One rule must either apply an honest retry twice or give the second visitor the first's answer.
- To refuse a repeat from another address would do neither. But the phone that changed networks would never learn what it bought, and two visitors behind one address would still share.
- Requests that are not the same bytes need no fix where the difference reaches the call: other arguments get `key_reused`, and no answer. Where it does not, as with a cookie, the handler can put it in the key.

**A third look,** by one more model, found the claim that no fix exists too strong, and still no fix to make.

- The objection to a cookie can be met. The node could give it out in a refusal, before anything applies, so that losing it does no harm. The two visitors' requests would then differ.
- But a page that has saved only its key, as the manual asks, returns with a new cookie. If the cookie scopes the key, it buys twice. If it only guards the answer, the buyer has paid and never gets the voucher. Clients that keep no cookies could not write at all.
- So refusing is safe against this bug, but breaks the promise that a repeat gets its answer, in plain use. The bug needs a page that gives two people one key.

So a visitor's key is a secret, like a token, and two who hold one are one caller. The other half of that known issue, [a route that ignores its key](repeated-put-applies-twice.md), is still open too.

**Tests.** `visitors_get_no_write_under_a_key_that_two_of_them_might_choose`, on real nodes, and those of `visitor_keys.rs`.
`known_bug_two_visitors_who_send_one_key_get_a_write_each` shows what is still open.
