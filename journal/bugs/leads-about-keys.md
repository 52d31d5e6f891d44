# Leads about idempotency keys

The model testers of clients and of objects left these unrun. None was changed.

| Lead | What came of it |
|---|---|
| Keys of 059df00 across moves | It holds. A key that 059df00 stored gave its first answer after an upgrade and after each of two moves, in one run on real processes. Their expiry after a move was only read. |
| Keys never expire on an object that moves more often than every 15 minutes | True, from reading `Generations::on_arrival`. A key goes only once a monotonic clock shows it to be old, and a new shard has no such evidence, as the manual says. It costs disk until the object rests, and no write applies twice. It has [since been fixed](moving-object-keeps-its-keys.md). |
| `{"a":1,"a":2}` and `{"a":2,"a":1}` are one call under one key | True, from reading: the fingerprint adds up members. So a client that reuses a key for such a call gets the first answer, and not `key_reused`. Stored fingerprints must not change, or a true repeat across an upgrade would be told `not_applied`, which is worse. |
| Callers with no token share one scope of keys | No fix is possible. A visitor's retry by another gateway and a second visitor's equal request under the same key are the same bytes. Keys that can be guessed have since been [refused](visitors-share-keys.md). |
| An edge handler that ignores its key runs again for a repeated `PUT` | A copy that is over 45 s late is now [refused at the gateway](thawed-gateway-replays-writes.md) if it has a stamp. A prompt repeat still runs the handler, as `known_bug_a_repeated_put_applies_once_though_its_handler_ignores_its_key` shows. Numbering its writes under the request's key was later [tried and undone](repeated-put-applies-twice.md): a handler that takes another path the second time gets `key_reused` or a wrong first answer. |
