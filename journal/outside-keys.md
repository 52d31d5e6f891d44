# What an outside key may sign for

**Problem.** A node read `role` and `tenant` as Roost's claims, whichever key had signed them. A model that used Roost with a mock sign-in service found both halves: users with the role `member` got 401, and a user whose role there was `server` deleted a hall.

**Rule.** A tenant's key signs for users only, and both claims are then not read at all. An admin can give it the right to sign for servers.

| Option | Why not |
|---|---|
| Rename the claims, as to `roost_role` | Every token that has been handed out would stop working. Some services let users write any claim |
| Ignore only roles that Roost does not know | It mends the 401, and leaves the deleted hall |
| Refuse a `tenant` that names another of the cluster's tenants | To add a tenant could then shut out another's users. The key decides the tenant anyway, and `aud` says whether a token is meant for Roost |

**Keys that are already registered.** Nothing shows whether one belongs to a sign-in service or to the tenant's own servers. To restrict them all would stop those servers, and to restrict none would leave the hole. So `finish-upgrade` fails until each is named in `--servers` or the doubt is accepted, and then records the choice for each.

The stored flag is `users_only`, not `servers`, so that its absence means what an old key meant. The other way round, a server would have been refused between the new wire version and the change that gives its right back. Until the upgrade is finished, 0.4.0 would drop the flag as it passes the change on, so a key for users only cannot be added.

A change of the right ends servers' open connections and leaves users' alone. The first draft compared whole keys, and would have closed every buyer's watch at `finish-upgrade`.

**What a real upgrade showed.** A model tester rolled five nodes up from 0.4.0, and found three ways past the rule. The first test had only new nodes at the old wire version, so it met none of them.

- Only new nodes refused a key for users only. A node of 0.4.0 dropped the flag and recorded the key, while `key add` printed "users". The command now checks the change itself.
- The `finish-upgrade` of 0.4.0 puts any version in force that all nodes speak, and asked about no key. A proposal now says whether its sender reviews keys. Without that, a cluster with a tenant's key stays at version 7.
- A second `finish-upgrade --servers` succeeded and did nothing for a key that the first had limited. It now fails and names `key set`. To grant the right instead would let an old script undo an admin's choice.
