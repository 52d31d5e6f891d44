# Revoking a node's certificate without a fence

**Problem.** While a metro is down, `roost remove` cannot fence a dead node, since the stopped shards may need its disk. A fence was the only way to refuse a certificate, so a stolen machine kept its access for as long as the outage lasted.

| Option | Why not |
|---|---|
| Fence it anyway | A fence is for good, and could end a shard that needs that disk |
| Refuse the node by its id, with a command to lift that | Lifting it lets the thief in again |
| Revoke by the certificate's serial number | The operator does not have the certificate of a node that is silent, and a renewal keeps the key |
| **Refuse its certificates from before a time** | Chosen. `roost certs reissue` already makes a new key without calling the cluster, so the disk can return and the old key cannot |

Both times are from the operator's clock, as for a tenant's tokens. A certificate's start has whole seconds and is rounded down, so one that is reissued in the very second of the revocation is refused too. `certs renew` refuses a revoked key, or it would give the thief a new date.

Only silent nodes are revoked. One that answers goes on serving the stopped shards until it can be fenced.
