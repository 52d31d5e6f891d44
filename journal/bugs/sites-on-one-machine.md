`roost init` put three of five sites on one host, and `roost status` called the cluster healthy.

Found by a model that built an app on Roost. No write was lost in that trial, but one disk could have held every copy of one.

**Cause.** Sites were only names. A host that came twice got the next free ports, which is meant for test beds and for several nodes of one site.

**How many sites may share a machine.** None. Two look harmless, since a split of 2, 2 and 1 serves on after any one machine dies. But the promise is a site and any
other machine, and those would be three of a shard's five members: enough to stop it, and to hold all three copies of a write. Two far sites that share no shard are
refused too, since removals, confinements and new sites change which sites a shard has.

**Fix.** `Layout` gathers signs that two nodes are on one machine. Each place uses those that it can get.

| Sign | Finds | Used by |
|---|---|---|
| The host, in one spelling | Case, a final dot, forms of an IPv6 address, IPv4 within IPv6, and all of loopback | `init`, `add`, `status`, and the node that records an addition |
| The addresses that a name resolves to | Aliases, and a name beside its address | `init` and `add` |
| The kernel's boot id, in each node's report | A machine with several addresses, containers, and a folder that was started on the wrong machine | `status` |

The node checks when a change is proposed, not when it is applied. Every node applies all recorded changes, so a check there would stop a cluster that already has
such a node. That cluster runs on, may add nodes elsewhere to mend itself, and is not `healthy` until it has. `/healthz` is unchanged, or a balancer would drop every node.

Loopback is exempt only if every node is there. Links work in both directions whoever dials, so three sites on loopback could join two on other machines.

| Rejected, by reasoning | Why |
|---|---|
| A warning, or an option that allows it | The cluster would still not keep its promise. Trials have `--test-bed` and loopback |
| Refuse names that do not resolve | A cluster may be founded before its names exist, or on a machine that cannot see them |
| Refuse a link to another site with the same boot id | It would stop a cluster that runs today, or one whose scheduler has just moved a container |
| `/etc/machine-id` in place of the boot id | Machines from one image often share it, and containers on one machine often do not |

**What is left.** Virtual machines on one host look separate. Those cloned from a running one's memory share a boot id, and are reported until they reboot.
A node that is down, or runs 0.2.0, gives no boot id. `init` and `add` now wait up to 6 s for names that get no answer.

**Tests.** `shared_machines.rs` runs the commands on real processes, and the tests of `Layout` cover spellings and a cluster that is already laid out so.
