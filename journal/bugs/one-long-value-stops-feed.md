# One user's long value stopped the PostgreSQL feed

Covers `connectors/one-long-value-stops-feed`. Found by the model tester of connectors.

**How it showed.** With the manual's own index, an address of 3,000 letters ended the reader for every table, and so did each later run. The error named no object.

**Cause.** A B-tree's entry holds about 2,700 bytes, and one refused row failed the whole statement.

**Options.** A hash index in the manual helps nobody who has the old one, or writes their own. Skipping the row would lose it.

**Fix.** Each insert has a savepoint. A refused one is halved until the row is found. If its data or its size is to blame, its value goes into `exact`, and if need be its key into `exact_key`. A constraint or a trigger still stops the feed, since the operator asked for that, but the error names the object.

**Test.** `a_row_that_an_operators_index_refuses_holds_up_no_other`.

**Cost.** Two more round trips for each table in a batch. A query on `value` does not find such a row.
