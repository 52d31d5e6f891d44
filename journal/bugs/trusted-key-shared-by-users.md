# One user got another's answer through `.trusted().key(..)`

Reports: `tenant/trusted-key-shared-by-users` and `clients/trusted-key-shared-by-users`. Found by the model testers of tenants' code and of the clients, each alone.

## How it showed

An edge route passed its request's `Idempotency-Key` to a trusted call. Ann and Bob sent the same key. Bob got 200 with Ann's voucher, and his write never ran.

## Cause

A key's row is named by its caller, and `.trusted()` makes every caller the server `edge`. One field stood for both a call's rights and its key's owner.

## Fix

The gateway appends the route's own caller to that name (`request/key_scope.rs`). The owner names the key by all of it, and shows the method only `edge`.
It waits for `finish-upgrade`. Two cases cross that moment:

- **A record from before**, stored or imported, does not say whose it is. To replay it could show another's answer, and to pass it could apply a write twice.
  The owner still looks there, and answers a hit with 422 `key_ambiguous`, outcome `unknown`.
- **A gateway that has yet to hear of the upgrade** could send a repeat in the old scope after its first try went in the new one. The owner declines that as
  `unavailable`. The reply brings the gateway the news.

## Tests

`trusted_keys` in `roost-node` has users, servers and anonymous callers under one key, and a key across the upgrade. `trusted_keys` in `roost-sim` has the late gateway.

## What was weighed and dropped

- The scope in the key's text. Users choose that text, so before the upgrade one could plant a record in another's scope. Only a token's issuer chooses a server's name.
- A new variant of `Caller`. It is public, and tenants match on it.
- The user's hash as the key's sequence, which an old owner would honour. A first try through an old gateway has sequence 0, so its repeat would apply again.
  Every way to scope before `finish-upgrade` failed like this, since an old gateway does not say whom it serves.

## Cost

- The bug stays until `finish-upgrade`.
- For a key's lifetime after that, 15 minutes by default, a repeat of an earlier trusted write gets an error and not its first answer.
- A new trusted keyed write looks up one more row. That was not measured.
- Callers without a token cannot be told apart, and share one scope.
