# After a stop and start, a server's keyed write applied twice

**Who found it.** A model tester, on real processes, within an hour of the change that brought it. No release has it.

**How it showed.** A tenant's server bought a seat under 0.4.0 with an idempotency key. After `roost upgrade-folder` it repeated the call with the same token and key, and got a second seat.

**Cause.** The skip made every tenant's key sign for users only, so that no user's `role` claim could make a server. The server's token then named a user, and idempotency keys belong to their caller.

**Fix.** The node cannot know whom such a token names, so it answers 503 until an operator has reviewed the key. [beside-0-5](../beside-0-5.md#keys) has the options.

**Test.** `a_key_of_0_4_goes_on_signing_for_servers_only_once_an_operator_says_so`.
