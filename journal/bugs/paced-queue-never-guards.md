# A queue that was paced before its hall existed never guarded it

**Found by** a model tester of [the guarded hall](queue-skipper-holds-seats.md).

**How it showed.** After `pace` and then `create`, a user who had never joined held seats, however long the sale ran.

**Cause.** The queue looked for its hall once for each `pace`.

**Fix.** Until it finds one, it looks again at any join or admission, once a second at most. An answer of no hall writes nothing, so each ring still makes one version, which the audit checks.

**Options not taken.** A hall that greets its queue makes an import cycle, and a queue for every hall. A timer would run for ever in a queue with no hall.

**Test.** `a_queue_that_was_paced_before_its_hall_was_created_guards_it` failed before the fix.

**Cost.** A busy paced queue with no hall sends one message a second. Such a hall is unguarded until its queue's next join, admission or `pace`.

**Since then** [the hall asks its queue](../halls-never-guess.md), and holds wait for the answer. That closed the windows above.
