# All tenants drew `Math.random` from one predictable generator

Read by a model tester, whose part was the assumptions that Roost makes of libraries and protocols. Nobody showed an attack.

**Cause.** It was the thread's `fastrand` generator, which has 64 bits of state and which the node uses too. A tenant could have learned that state from its own numbers, and foretold another's.

**Fix.** The numbers come from the kernel, 32 at a time.

**Cost.** One system call for every 32 numbers.

**Test.** `math_random_does_not_draw_from_the_generator_of_its_thread`.
