# Commands looped in silence after every node's data was put back

Found by a model tester of the operator's tools. It is outside the assumption of two old disks, and d031bd6 has it too.

**How it showed.** Every `data/` was put back from a copy made before a `tenant set`, and `charter.json` was kept. The cluster served and was healthy, but `tenant remove`, `key rotate` and `add` never returned, so no tenant could be revoked.

**Cause.** The ledger was shorter than the nodes' configurations. So every append was `overtaken`, and the command tried again without limit.

**The fix.** A node that is told `overtaken` first gives the ledger any changes that it has lost. A node has only changes that were once recorded, so that invents nothing. A clear error would have left the cluster unchangeable for good.

**Cost.** One more read of the ledger when two changes race.

**Test.** `the_cluster_can_be_changed_after_all_its_data_is_put_back_from_before_a_change`.
