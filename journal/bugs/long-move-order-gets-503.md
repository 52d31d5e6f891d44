# A move order that took over 4 s got 503

The model tester of nodes found it.

**How it showed.** With no fault, `PUT /v1/placement` for a log of 150 MB got 503 after 4 s. The log arrived 0.6 s later.

**Cause.** The core keeps any request for 4 s, and the node sent the order once. Only `roost move` repeated it.

**Fix.** The node inspects the object when a try ends, and repeats the order for as long as its move has copied more. It also repeats it once if it finds no move and none given up, since the object may just have arrived.
A verdict from the owner that extends the deadline would have been more direct, but would not work beside the last release.

`roost move` keeps its own loop. It reports progress, and its client gives one attempt 6 s and a call 30 s.

**Cost.** An order for an object that cannot be reached fails 0.9 s later.

**Test.** `an_order_is_repeated_for_as_long_as_its_move_advances` tests the rule alone, since a real move of over 4 s needs most of a gigabyte on five disks.
