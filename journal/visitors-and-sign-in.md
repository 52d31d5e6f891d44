# Visitors, key sets and claims

**Problem.** A model that built a ticket sale as a new user could not show a seat map before sign-in. Its provider rotated a key, and every new token got 401. Methods saw no claims, and `roost dev` ignored tokens, so none of that showed until production.

None of it may slow a call. A request with no claims has the bytes that it had. A user's write has one byte more, and its claims.

## Who a visitor is

The core knows one more user, whose name is empty. No token can have that name.

| Option | Why not |
|---|---|
| A new kind of `Caller` | Apps match on that enum. Every `matches!(caller, User(_))` would also have taken a visitor for someone trusted |
| A user for each address | A botnet would get a share of a busy hall for each address, beside each buyer's one |
| Calling as a server, once the gateway has checked | An owner whose newer release has closed the method would still answer |

So all visitors together get one user's share of a busy object. Snapshot reads and watches share their answers, so a crowd loses little by that.

Rates and watches are counted by address, in the tables that users have. A bucket is dropped once it is full again, which takes 10 ms after one request. So a table never has more than twice the addresses that were admitted in the last second, however many addresses a flood has. Visitors have a tenant's quota apart from its users, or strangers could use it up.

A visitor's key is dropped. The clients send one with every `call`, and a refusal of a keyed read is stored, so strangers could otherwise have written rows.

Public routes keep having no limit by address: webhooks come from a few addresses, at any rate.

## Where a key set lives

| Option | Why not |
|---|---|
| Each node fetches, and keeps a file | With one fetch in 5 s at each of 240 nodes, a flood of unknown key ids is 48 fetches a second. A node that joins during an outage has no keys |
| Each rotation is a change to the configuration | Every node keeps every change. Two caches that disagree would add one with each fetch |
| **One of Roost's own objects has the keys, and gives out turns to fetch** | Chosen. The provider sees one fetch a minute, or one in 5 s under a flood |

A node that cannot reach that object fetches by itself, once a minute at most.

Between two fetches, nobody can know whether an unknown key is new or false. To hold each such request until the next fetch would answer truly, but would let anyone hold requests for seconds. So it gets 401 at once, which is `retryable` unless a fetch has begun since the token was issued. Roost's clients then outlast a rotation during a flood, and a token of a dropped key is refused for good.

Two tenants' sets may both hold one key, since a provider can publish anyone's. Such a token is refused, and not given to either.

## How claims travel

A read-only method sees no claims, and its gateway checks what it requires. So snapshot reads and watches go on sharing one answer, and no claims go with a read.

A write carries its claims beside its caller, so keys, rates and fair shares go by `sub` alone. A refreshed token then repeats a write and does not apply it again. A visit is shared only by connections with the same claims.

The first plan sent nothing for a user with no claims, and had the owner ask whether the upgrade was finished. A gateway that had yet to hear of that would have made a banned user look like one with no claims. So "none" and "not sent" differ on the wire, and a turn that asks for claims that were not sent is tried again.

## `roost dev`

Every command sends an admin's token, and `roost bench` does too. To honour those would have changed every figure: a named caller on each request, and a server's limits. So there an admin's token means the same as none, servers have no limits, and the generator makes no token for each buyer. A test bed still reads no token.

## Bearers that are not ours

A public route took any bearer value for Roost's. Taking every refused token for a visitor would be wrong too. A user whose token lapsed between two sends of one keyed write would come back as a visitor, under another key, and the write would apply twice. So a token is refused if it names a key or a set that the cluster has or once had, with that one's audience. Anything else makes a visitor.

## The demo shop

A real cluster served Larkspur's page to anyone. Its routes now need `--compiled-in yes`, which 0.4.0 can already record, so a cluster that wants them loses nothing as it upgrades. Its classes stay open to tokens: they are the documented built-in classes, and `roost bench` needs them.

## Found on the way

- A claim with an integer past 2⁵³, as some providers' ids are, failed every TypeScript turn that read any claim. It is now text.
- A gateway blamed a crash on its asker in a task of its own, after it had answered. On a busy machine the asker's next call came first. A crash that is known is now blamed before the answer.

## Still open

- A visitor reaches only the routes of the tenant `default`. Other tenants' pages would share its origin.
- A key set's keys are for EdDSA, ES256 or RS256 only.
