# One token, one tenant

**Problem.** A token went to whichever tenant's key verified it, and was refused if two did. Model testers showed that both halves are in the hands of another tenant's sign-in service, since anyone can publish a public key. [The bug](bugs/provider-takes-other-tenants-users.md) has their runs.

The wrong guess, in [the first design](visitors-and-sign-in.md), was that a copied key is always in both sets. It is in only the copier's just before its owner's set is fetched, and just after its owner drops it.

| Option | Why not |
|---|---|
| Remember which set showed a key first | The copier can be fetched first |
| Only refuse overlaps in `key add` | Sets that are already there stay open, and so does a token with a list of audiences |
| The set that was added first wins | It can then take the later one's users |
| Require an issuer for every set | A cluster with one tenant gains nothing, and all must act |
| **The audience and the issuer choose, and `key add` refuses overlaps** | Chosen. Both are the operator's word, so nothing that is published counts |

## Sets that are already there

A token may fit two tenants. If only one of them names an issuer, it is that one's: the other's service has another issuer, so both keep their users. Otherwise it is refused, which shuts out the users of two sets that have one audience and no issuer. To let signatures decide for them would keep the hole open by default. The changelog has the step, and `roost status` names the pair.

`key add` refuses the pair with one issuer too. It is clear only while both are there: once the set with the issuer is removed, its tokens fit the other.

A tenant's single key counts like a set, for tokens that name it. Otherwise a tenant could hand the operator a copy of another's key as its own.

Nothing is stored or sent differently, so each node follows the rule as soon as it runs this release.
