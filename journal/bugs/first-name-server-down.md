While the first of two name servers was down, no link could be opened, no payment sent and no command run.

Covers `libraries/first-name-server-down`. Found by the model tester of libraries, which also suspected the payments. The command's failure was found while fixing it.

**How it showed.** Every name resolved after glibc's 5 s. After a blink of 4 s, every write got 503 until the first server was back.
Larkspur did not reach its payment server once in 90 s. `roost key rotate` said that no node of the cluster answers.

**Cause.** A dial, a payment and a command's call each have 3 s. The lookup was inside that time, its late answer was thrown away, and no address was kept.

**Fix.** A lookup outlives its callers, and its answer serves the next attempt: see [name lookups](../name-lookups.md).
That alone cannot help the command, which makes one attempt in a new process. It now waits up to 12 s for the name before its 3 s begin.

**A guess that was half right.** Payments were thought to collapse because 16 lookup threads serve 1,024 effects. No load is needed: one order failed alone, by its 3 s.
All payments of a node now share one lookup, so the threads no longer matter. That was not run under load.

**Tests.** In `slow_names`, `links_open_though_lookups_take_five_seconds`, `a_payment_is_sent_though_lookups_take_five_seconds` and
`a_command_works_though_lookups_take_five_seconds` all fail without the fix. In the tester's script all five nodes now write within a second of the blink's end.
