# A restore refused a confined object that had five running sites

Found by a third model tester of the operator's tools. It was a gap in [the fix for confinements that fit no shard](import-no-place.md).

**How it showed.** Objects of one site had two confinements that shared four sites. They were restored into a cluster with fewer nodes, where both kinds came to one shard. The later kind was refused with `no_place` on
every run, and all work was held back.

**Cause.** The claim tried only the shard in its own site.

**Fix.** The command tries each other site of the confinement, unless the object is pinned. A claim that has its confinement already stays where it is, so that a later run does not send it back.

**A second cause,** which the test found. A claim that fitted the shard's present members was taken even while another waited for different ones. That one was then refused, with the confinement left on its id,
so it could go nowhere. Now the later one is refused, and moves on.

**Rejected.** The shards could pass the claim on among themselves. But each knows only its own confinements, so the claim would have to carry the list of those tried.

**What stays.** A pinned object is left out if one with such a confinement came to its shard first, even one that could have gone elsewhere. That was [fixed later](import-leaves-out-pinned-and-confined.md).

**Cost.** An object that fits nowhere is tried once for each of its sites, 200 ms apart. An unpinned object whose id has the same confinement here stays in that id's site.

**Test.** `objects_whose_confinements_fit_no_one_shard_go_to_different_sites`. The claim that stays has no test.
