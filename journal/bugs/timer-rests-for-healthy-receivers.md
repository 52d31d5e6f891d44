# A timer with healthy receivers stopped beside another object's lost mail

**Who found it.** A model tester of [the fix that rests timers](waiting-mail-stops-healthy-metro.md), on real processes. 0.3.0 does not have it.

**How it showed.** A shard was full of mail for a lost metro. A timer of 500 ms there wrote to a new object and to a busy, distant one. It rang 0 times in 30 s, against 60 in the control.

**Cause.** The new object began the rest, which lasted while any of that turn's receivers had mail waiting. A busy, distant receiver always has.

**Fix.** A receiver that has just been found prolongs no rest. The tester's script then gave 30 rings, in one run.

**What is left.** Each new receiver still costs such a timer a rest of a second. Only that script shows the bug: it has no test here yet.
