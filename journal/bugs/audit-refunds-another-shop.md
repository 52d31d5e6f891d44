# An audit refunded seats that another cluster had sold

Found by a model tester on real processes, before any release had audits. Two clusters shared a payment account, and each had the tenant `default`. An audit in one refunded the other's sale, whose seat stayed sold.
An audit in a cluster whose import is still to come would do the same to the sales of the file. The manual warned of both, but release 0.2.0 had allowed a shared account, and a refund cannot be taken back.

**Cause.** The audit took "no record here" for "lost". That follows only for a hall that this cluster has.

| Option | Verdict |
|---|---|
| A setting that names the shop | Rejected. Two shops that leave it unset have the same name. |
| Put the cluster's id in the label, and have the operator copy it from the file | Rejected. If one file is restored twice, no file has the id of the cluster in between. |
| A name for the shop that exports carry and imports adopt | It would mend the whole kind, but needs changes to the charter, the file's header and the SDK. Not tried. |
| **Put the hall's unique name in the label, and ask the operator about any other hall** | Chosen. The name is stored already, and every restore keeps it. |

So an audit refunds by itself only the charges of a hall that is here. For others it ends as `unsure` and lists their sales, which the operator may name in `lost_sales`. That costs a second run if a hall was made after the export.
A hall from before release 0.2 has no name, and must be named too.

**What stays.** The audit of one order still looks at every hall with the sale's id, since that is how an order that is sent again to a remade hall pays once. It can therefore refund an order of another shop that has the same tenant, sale, id and seats.
A name for the shop would narrow that, and not end it. A copy that is restored beside its live original carries the original's name, and sees just what a true successor sees, which has to refund. So the two must not share an account.

**Tests.** In `stories/lost_charges.rs`, `an_audit_refunds_nothing_of_a_hall_that_its_cluster_has_never_had` and the two that follow it.
