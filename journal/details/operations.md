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

## Why some limits have no fix

- With a site dead, two more members that crash together stop their shard until the site returns or `roost recover` is run, even if their disks are intact. If they rebooted, no safe fix exists: the two cannot be told from old copies, and the dead site may hold a write's only other copy.
- With two of a shard's members dead, even a clean restart of a third stops it until one returns or `roost recover` is run. After a reboot, no safe fix exists: it looks like a restored folder.
- A compiled-in method with sixteen turns that never return runs no more on that node until it restarts. Nor does a call that has hung there eight times, or any for a user who has lost it four threads. A task that a handler spawns, and that blocks, holds up that effect or route on its node. Rust cannot stop a thread.
- After a whole import is killed, its tenants stay shut, and exports fail, until it is run again. No safe fix exists: their work would run beside objects that are missing.
- A timer, a message or a callback whose handler never returns holds its object, under each later owner too, until the code is fixed or an operator runs `roost block`. No node can tell it from a slow one, which calls must not pass.
- Two calls of one server that crash with different arguments block the method on that object for that server, whoever they were for. No fix exists: nothing tells its people apart.
- A compiled-in route that uses a bad address, or calls `exit`, restarts every node to which a client sends the request at the same time. No node can warn the others before it has crashed.
- A shard of which three members restart waits while any other is stopped or cut off, until `roost recover --without-audit` is run. After reboots, no safe fix exists: it looks like three old disks.
- During a trial, a route with no declared `body` gets 503 if its body has a new member's name for another purpose. No safe fix exists, so declare the body.
- While the visitors' share of memory is full, a reader that takes nothing from the network for 10 s can be closed. No safe fix exists: it looks like one that has stopped.
- On a nearly full disk, keyed deletes of ids that have nothing get 429 after about 1,500 in a shard within 15 minutes. No safe fix exists: their keys take room, and without one a repeat could delete later data.
- `roost declare-lost --force` gets 503 from nodes that have restarted and can reach fewer than two peers. No safe fix exists: they cannot tell a removed admin key from a good one.
- While slow links leave a site no two others nearby, its owner reads are as late as its writes. No safe fix exists: the others may have a new leader.
