# A replaced driver took a snapshot read's turn with it

Found by a model that read the code. The outside checker showed it minutes later, in four of 14 runs on a machine that was short of CPU.

**How it showed.** A snapshot read got 503 after 4 s, with no fault nearby. From then on its node sent that object's snapshot reads to the owner, unless a client thread answered them.

**Cause.** The driver took its own first turn, and then stepped runners. If a handler there was slow, or only waited for a core, the watchdog replaced the thread, which dropped the turn.
The core took it to be running for ever. The simulator does not run the driver's loop.

**Fix.** The driver takes its own turn after the steps.

**Test.** `a_snapshot_read_is_answered_though_a_slow_write_of_its_round_has_the_driver_replaced`.
