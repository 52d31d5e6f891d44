# After `upgrade-folder`, a server's keyed write applies twice

**Open.** A model tester found it, on real processes of 0.4.0 and a build of 0.6.0.

**How to show it.** On 0.4.0, a tenant's server buys a seat under an idempotency key, by a method that also admits users. Upgrade by a stop and start, and repeat the call with the same token and key before `roost key set --servers yes`. It buys a second seat, as a user. A repeat after that command gets the first. It showed in 2 runs of 2.

**Cause.** [The skip takes the right to sign for servers](../beside-0-5.md#keys) from each key, and `grant_by` then ignores `role: server`, where it could refuse. Idempotency keys belong to a caller, and the caller has changed.

**A fix to try.** Refuse such a token retryably until its key is reviewed, or give `upgrade-folder` a `--servers`.
