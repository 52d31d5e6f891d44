# A new key's good token got a final 401

Found by a model tester, on real processes.

**How it showed.** A service kept its key's id, or set `iat` five minutes back, or was down. The token was refused for good, and admitted later.

**Cause.** A bad signature caused no fetch, and `iat` was taken for the time of signing.

**Fix.** A token that fits a set and that no key verifies is one case. Its refusal is final only by a fetch that began 10 s after the node first met that token, which leaves room for a cache. Going by the key's id instead would let anyone use up a future id's time.

**Cost.** A forged token, or a dropped key's, is told to try again for 10 to 15 s at each node. A node remembers 10,000 of them.

**Test.** `a_token_is_refused_for_good_only_by_keys_that_were_fetched_after_it_came`. It takes over from an assertion that an old `iat` makes a refusal final.
