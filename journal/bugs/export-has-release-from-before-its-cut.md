# A live export had a release's data, and the release from before it

Found by a model tester of the operator's tools.

**How it showed.** A silent node held an export up, and a deploy landed meanwhile. The import deployed the old release, whose next write erased a member that the file had.

**Cause.** The header came from the configuration that was read before the cut. It was read again afterwards, but only its sites and shards were compared.

**Fix.** The export cuts again if any app, or the compiled-in shapes, changed between the two.

**Rejected.** Taking the later reading: the file could then have a bad release that came after its cut. [We later took it](other-tenants-deploys-fail-export.md), to end the cost below.

**Cost.** An export fails if a deploy or a change of a secret falls within each of its tries for 20 s.

**Test.** `an_export_has_no_data_of_a_later_release_than_its_own`. It pauses the command while it deploys. A first version only raced it, and passed without the fix.
