`roost remove --site` never returned if an object was confined to five sites that included it.

Covers `operator/remove-confined-hangs`. Found by a model tester of the operator's tools.

**How it showed.** The command said "1 shards have yet to replace them" for ever, and `roost status` named no cause. The site stayed `leaving`, and was never fenced.

**Cause.** Repair finds no allowed site and keeps the member. `status` had no advice for that, and the command waited without limit.

**Fix.** A shard's leader tells the command its confinements. If they leave too few spare sites, `remove` refuses and names the objects: before it retires anything, and
again in each round of its wait, since a confinement can race with the first check. `status` does the same for members that are down or leaving.
`remove` counts a spare that is down as usable, so that one late answer does not end it.

**Rejected.** An index of confined objects would be a new format, and miss those of earlier releases. So names are searched for in pages, and only once a shard is known to be stuck.

**Cost.** One more survey, and a call for each shard that needs a spare site. The search stops after 10 s, and then only counts. Not measured on a large shard.

**Later.** Model testers found that it still waited in silence if the only spare site was dead, or if a node of d031bd6 led the shard, which cannot be asked. After 5 s in which a shard has chosen no learner, it now names the nodes that are down, the objects
that need them, and such leaders. It does not refuse there: it has retired the nodes by then, and ends by itself once the spare returns.

**Tests.** `confinements.rs`.
