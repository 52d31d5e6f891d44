# A backup did not restore a confined object, and the refusal stopped every later export

Covers `operator/import-no-place`. Found by a model tester of the operator's tools.

**How it showed.** An object was confined to five sites, and a nearer site was then added. An import into the same six sites failed with `no_place` on every run. The id then answered 503 for good, and every
export failed with "is partly imported". A cluster that lacked one of the five sites did the same. After a delete, which that error advised, the import exited 0 and the object stayed empty.

**Cause.** Three. The import's order had to pass the test for a new confinement: some site with its four nearest. One that exists need not, since repair keeps its shard inside. Nothing took a claim back. And a delete
left the receipt of a file that had not been put in.

**Fix.** The claim has no rows, so it goes to the object's shard without the file's confinement. That shard takes the confinement on, repair replaces its voters outside, and only then is the order answered and the first row sent.
If the confinement has fewer than five sites, alone or with those of the shard's other objects, the owner drops the claim in the same entry that refuses it. Dropping an unfinished import swaps the file's receipt for
one of that run, so its late pages are still refused, and the next run restores the object.

**Considered.** The review's "accept any shard inside the confinement" is not enough: in the tester's six sites there is none. Having the gateway delete the claim could delete an object that a second run had just
finished. Letting the order succeed at once and holding the pages back is unsafe after a failover to the last release, which would store them. Taking back a claim that only has to wait, as for a site that is down,
would let messages create the object, unconfined, and keep its backup out. So that id stays claimed, and is named: another run or a delete ends that. A record of the restore in the ledger was not built. It would close
none of this, and would make every first call wait on the ledger.

**Tests.** `a_confined_object_is_restored_into_the_same_sites`, `an_object_that_an_import_refuses_stops_no_export`, `a_confined_import_draws_its_shard_within_its_sites_before_any_row_comes` and
`an_object_that_was_deleted_during_its_import_is_restored_by_the_next_run`. The simulator's check of confinement now passes over a claim that has no data, which I had forgotten until it failed.

**Cost.** An import may change a shard's members for further ones, as they were in the old cluster. Not measured.
