# With nine queues in an object, each scan passed all removed rows again

The model tester of endurance found it.

**How it showed.** A method took a few rows from the front of each of nine queues. Its turns grew from 1 ms to 64 until the next checkpoint. With eight they did not.

**Cause.** A layer remembered eight spans as empty, and dropped the oldest. Queues that were served in turn each evicted the span that the next one needed.

**Fix.** The spans are in an ordered map with no limit. It is the layers' own copy-on-write map, since a layer must stay cheap to clone.

Lifting the limit alone would have been wrong. A put into a span splits it, so filling a queue that had been emptied would leave a span for each row. A split now keeps both parts only if a removed row that some scan stepped over has paid for it.

**Cost.** A put into a layer that has any span makes one search of that map. We did not time it.

**Tests.** `nor_does_draining_many_queues_of_one_object_in_turn` read 940,940 rows to take 5,000, and may now read 50,000. `filling_a_queue_that_was_emptied_does_not_leave_a_span_for_each_row` holds the bound.
