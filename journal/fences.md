# A check that holds until the fence

The rule is in `docs/internals/replication.md`. Only the chosen options were built, and nothing was timed.

## What counts

The old check counted the named and the fenced among the voters of the best answer, or else among the founders. So it took silence, an empty disk and a stale view all for good news.
The new one counts only members that answer for themselves, and needs three of every five. Those three include one witness of any later change of voters, so the view is current.

That fails if the witness has an old disk, which an unconfirmed member cannot rule out.

| Option | Why not, or why |
|---|---|
| Ignore it | One old disk and two stale members would get `status` to advise the fence that forks the shard. |
| Every node must answer or be named | One dead node anywhere would block a region's recovery. |
| Look only at silent nodes near the anchor | No proof, since repair goes as far as it must. |
| **Refuse if three or more other nodes are silent** | A later membership has three good members, and any that answered would have shown it. |

Later the check learnt to [compare logs with landmarks](bugs/fence-ignores-landmark.md), and to [spare emptied founders](bugs/unstarted-node-blocks-fence.md).

## Two commands at once

| Option | Why not, or why |
|---|---|
| Order fences in the ledger | `declare-lost` is needed when the ledger may not serve. |
| Each node checks the fence that it is sent | Two nodes would each accept one, and both would spread. |
| A lock with a lease on each node | A fence made just before a partition would outlive its lock, unknown to the other side. |
| **A plan on every node, kept until its decider has ended it** | No clock bears on it. Any two threes of a five share a node. |

The first draft took a rival plan for dead if its decider had answered the same round. But that answer may be from before the plan existed. A command now ends the rival
at its decider after seeing it, takes in what the decider knows, and tells the witnesses that before they forget the plan.

The decider also refuses a plan that is 30 s old or from before its restart. That keeps a suspended command from acting on an old check.

## What it costs

- `declare-lost` refuses in cases where it would have done no harm: while any shard anywhere has fewer than three members that answer, or while the shard must recover and three unnamed
  nodes are silent. A shard that is already dead blocks it too. `--force` remains.
- `remove` waits for a joining node whose shards begin on a running node that is to leave.
- A fence takes about eight more rounds of calls to the nodes that answer, and two small synced writes on each. It waits 3 s for hung nodes once, where it did twice.
- Two commands at once may both fail.
- Nodes of the last release keep no plans and do not say that they were emptied once a copy has begun, so the check is weaker until all are upgraded. That release's own command checks as it did.
