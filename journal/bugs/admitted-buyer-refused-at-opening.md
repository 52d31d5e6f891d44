# A buyer who was admitted before the sale opened was refused

**Found by** a model tester of [the guarded hall](queue-skipper-holds-seats.md), which brought the bug.

**How it showed.** A waiting room of 30,000 had admitted five before `POST /shop/sales/SALE`. After its 200, they got `not_admitted` while `position` said admitted.

**Cause.** The handler made the hall guarded from its first turn, and the queue had yet to index and send those who were in.

**Fix.** The handler begins the roll first, after which no admission shows before the hall has it. It makes the hall guarded only if none has shown. Otherwise the last page of the earlier admissions guards it.

**Options not taken.** To hide the earlier admissions again takes back what a buyer was told. To create the hall only once it has them all would keep both promises, but the handler has no method by which to wait for that.

**Test.** `a_buyer_who_was_admitted_before_the_sale_opened_holds_at_once` failed before the fix.

**What that left.** In such a sale a skipper could hold seats until the hall had the earlier admissions. The tester measured that time, as refusals before the fix, at 0.1 s with 30,000 queued and 1.8 s with 200,000.
Now [holds wait for that time](../halls-never-guess.md), and the handler's fix is gone. `a_sale_whose_queue_admitted_before_it_opened_refuses_skippers_at_once` shows it.
