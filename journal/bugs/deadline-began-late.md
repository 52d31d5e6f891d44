# A call's deadline began late, and some calls had several

**Who found it.** Model testers saw answers take 6.0 s under load and faults, where 5 are promised. Their records were not kept, so the causes below were found by reading. They may not be all.

**Causes.** The deadline of 4 s began when the core took the call.

- A read that has an idempotency key is sent twice: as it is, and to recall a first answer. Each send had its own 4 s, so with a lost owner it took 8 s, with no load at all. Both clients give an attempt up after 6 s.
- Its wait for a stalled driver did not count, nor its wait in a flooded connection's intake.
- Nor did up to a second on a node that has just started, or the look for a new token key.

**Fix.** A call carries the time since which the node has had it, and all of its sends share the one deadline. A call that reaches the core after that is not sent, and gets 503.

**What is left.** The time before the node reads a request, or after its answer is ready, is not counted. A node that is paused or whose driver is stuck answers nothing meanwhile.

**Test.** `a_keyed_read_whose_owner_is_lost_does_not_wait_again_for_its_first_answer`.
