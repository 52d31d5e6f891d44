# Operations, in detail

This is how it worked at `adbfe750`, when these details [left the manual](../short-manual.md#the-second-cut). The code has the present values.

## A node's folder

| File | Holds |
|---|---|
| `node.toml` | Its settings, read at start. |
| `node.crt`, `node.key` | Its identity. |
| `charter.json` | The cluster's configuration, which the node keeps current. |
| `data/` | Its log and store. You may empty it or put back an older copy: the node catches up before it votes or answers. |
| `releases/`, `engines/` | A cache of deployed apps. |
| `fence-plans.json`, `blocks.json`, `crash-notes`, `last-build`, `last-build-details`, `last-build-restrictions` | The node's own notes. |

## Adding and removing nodes

Each prints a join token, which works once and within an hour, through up to five nodes that were running, in up to three metros. On the new machine, after step 1:

Under `roost dev`, `roost add` writes the node's folder itself and needs no token.

- It works on dead nodes too, and can be interrupted and run again.
- It refuses to leave fewer than five sites, not counting those declared lost, but waits 30 s for a replacement that is joining.
- It refuses, and names the objects, if confinement leaves a shard no site to turn to.
- If shards find no new member, it goes on waiting and says why.
- Ids that end in a removed site's name keep working.

It keeps pausing, restarting or losing its links, or its disk cannot keep up, so it has handed over its shards. Its own clients are

## Recoveries

While a metro is down, `roost remove` fences a running node that has no part in its shards. A dead one is replaced in all that serve, and its certificate is revoked. Either way the command then fails, and names the nodes that have yet to hear: run it again once the metro is back.

If the disk has no room for both, the node catches up once it is deleted. A `set-aside-tables-N/` has only tables that were newer than the node's manifest: delete it at the same point.

| If | Do |
|---|---|
| You still have the members' current `data/` | Stop all five members, put it back on each, and start them. Their other shards then lose what was written meanwhile, and may stop in turn, which keeps the rest waiting for `roost recover --without-audit`. So do this only if no client has used them. |
| You do not | Leave the nodes running, keep clients away from them, run `roost recover --without-audit`, and follow the steps for a lost metro from step 2. The export counts the shard as missing. |

   **Don't, if three nodes of a shard were restored from copies.** It could then serve objects that have left it, and sell a seat twice. Step 2 takes the same risk for the shards of a metro that is down. If it leaves a shard only three members, one old disk is enough, so it then needs this flag too.

None of these commands needs a shard to serve. `declare-lost` checks every shard. `recover --without` checks only those that it would help, so it works while another metro is down. Neither changes anything if it refuses:
