# A long migration's CPU time was nobody's

Found by a model tester, on real processes of 0.5.0.

- **How it showed.** A tenant with a quota of 5% took 37% of a core. On nodes of two cores the owner limped, handed its shards over, and so began the migration again, eight or nine times.
- **Cause.** A step runs on the migration's own thread while its turn waits. The quota and the driver both read the waiting thread's clock, so one saw no work and the other saw starvation.
- **Fix.** Each step reports its thread's time, and `cpu::thread_time` adds that to the waiting thread's. The node reads no other such clock.
- **Dropped.** Returning the time in the turn's result: each reader would have to know of migrations.
- **Cost.** One system call for each step, and the SDK depends on `rustix`.
- **Test.** `the_thread_that_waits_for_a_step_is_charged_its_time` in `roost-sdk`.
