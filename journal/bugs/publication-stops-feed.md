# The feed could commit nothing beside a publication of all tables

Covers `connectors/publication-stops-feed`. Found by the model tester of connectors.

**How it showed.** PostgreSQL refused to update `_feed`, which "does not have a replica identity".

**Cause.** That table has one row and no key.

**Fix.** A reader that opens it without an identity gives it `replica identity full`, which mends an earlier release's table too.

**Test.** `it_writes_to_a_database_that_publishes_all_its_tables`.

**Cost.** The database's log has the old cursor too at each commit.
