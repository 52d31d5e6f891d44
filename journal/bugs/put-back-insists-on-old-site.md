# A deleted, confined object could not be put back, though its dry run passed

Seen by a model tester of the backup tools.

**How it showed.** `roost restore` got `no_place` once a nearer site had been added.

**Cause.** It asked for the old site alone, whose four nearest no longer lay within the confinement. The dry run did not try the place.

**Fix.** The command picks the first site of the confinement that fits, before a dry run ends. If none does, both runs refuse.

**What stays.** If no site fits, the id must first be given a wider confinement. A whole import would draw a shard inside with a claim. That was not done here, since a killed command would leave the id unavailable.
`known_bug_one_object_is_put_back_within_a_confinement_that_no_shard_lies_in` shows it.

**Test.** `one_object_whose_old_site_no_longer_fits_its_confinement_is_put_back_in_another`.
