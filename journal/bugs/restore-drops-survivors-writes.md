# After a lost metro, a restore dropped writes that had survived, and succeeded

These were known issues, which a model that listed the project's promises found to be losses.

**How it showed.** Every shard had to reach a time for the store to give it. So `--at latest` was from just before the loss, and its import exited 0 without the other metros' later writes. Those were in the store,
but only a live cluster could export them. And `--fill-from` left out a large object that had just been copied to the lost metro, though the earlier file had it.

**Cause.** Only a live export could leave shards out. Filling went by where an object was in the earlier file.

**Fix.**

- `--partial` now goes with `--from`, through the same code as for a live cluster. It leaves out the shards whose logs have ended.
- A partial file names the objects that had just been copied to a missing shard, and filling takes those.
- An import names what a partial file lacks, or a latest cut that other shards outlasted by over 10 s. It begins only with `--accept-loss`. One that has begun resumes without.

**Rejected.** Failing the export of such a cut: it is the right file to fill from, and a full store gives one too.

**What stays.** What only the lost metro knew [cannot be restored](../partial-exports.md#what-no-restore-can-know). An object that moved there between the two files, with the move acknowledged, is only listed after `Not restored:`.
A message can still come twice, and the export names it.

**Cost.** A script that imports such a file must add the option.

**Test.** `the_survivors_later_writes_are_restored_and_no_loss_passes_unaccepted`. It edits the header to name a moved object, so no test covers an export's finding one.
