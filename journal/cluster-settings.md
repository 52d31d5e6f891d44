# Settings of the cluster, and private hosts for one tenant

**Problem.** `private_hosts` in `node.toml` opened a host to every tenant. It and two other lists were also missing on any node that joined: in a model's trial, browsers got 403 there and 6 orders of 40 stuck, while status said healthy.

**Rule.** A list that the cluster has replaces the node's own. A new tenant starts with an empty list of private hosts.

| Option | Why not |
|---|---|
| The union of both lists | Nothing could be taken away without a restart of every node |
| A node's list is for `default` only | It stops the payments of other tenants at the upgrade, before `roost set` can be used |
| `finish-upgrade` copies nodes' lists into the cluster | Nodes may differ, and the copy would bless what was an accident |

So tenants from before 0.5.0 keep the nodes' list until they get their own, and `roost status` says so for as long as that lasts.

**A trap.** Two tenants that deploy the same bundle share one loaded release, and so one `fetch`. The list cannot be bound as the release loads. It is looked up for each request, by the tenant whose handler is being stepped, and is empty if there is none.
