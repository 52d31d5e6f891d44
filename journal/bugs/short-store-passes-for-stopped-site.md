# A site whose files ended early passed for stopped

Covers L9 and `suspects/partial-export-takes-short-store-for-stopped`. Listed by a model's reading, and shown by a model tester.

**How it showed.** One site's store was put back from an older copy. A partial export left that site out, and raised no doubt.

**Cause.** Only another shard of the same site counted as proof that a shard had gone on.

**Fix.** A shard outlasts its site, so most of its members' sites are proof too.

**Test.** `a_site_whose_files_end_while_its_neighbours_go_on_is_not_taken_for_stopped`.

**Cost.** If the lost sites are not a whole metro, the doubt may be raised for shards that did stop. A whole metro whose store is short still looks lost. The export names it, and its import needs `--accept-loss`.
