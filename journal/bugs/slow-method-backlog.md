# A slow method's turns queue with no deadline, so it serves nobody

Covers `stress/slow-method-backlog`, found by the model tester of stress.

**How it showed.** For 15 s, 400 calls a second each asked another hall for 20,000 seats. Only 241 were answered, and an unrelated hall got 503 for 12 s after
the load.

**Cause.** `Aside::waiting` in the node had no bound or age. It was cleared only when no turn had begun for 2 s. So turns whose callers had gone still ran,
ahead of all live ones.

**Fix.** A request waits 2 s for one of the method's threads, and then gets 429 without having run (`aside.rs`). For a second after any such refusal the limit is
0.4 s. Callers take turns, and timers, messages and callbacks get every other turn and are never dropped. If no turn has ended for 2 s the method is stuck and not
overloaded, so the refusal is still 503.

**Why two limits.** A gateway sends a request again after 0.65 s, and withholds a refusal by the handler until that try has ended too. With one limit of 1 or 2 s,
every call under overload would queue twice. With 0.4 s alone, a fifth call to a method of half a second would be refused. This was reasoned, not measured.

**Measured** with the tester's script, on a shared machine of 32 cores. At a load average of about 65, 914 of the 6,000 calls were answered, the rest got 429, and the
other hall held a seat 0.6 s after the load. Two earlier runs, at about 100, were far worse: 5 and 32 answered, most of the rest 503, and 5.9 and 5.5 s to recover.
The second of those had 126 elections and a turn of 0.56 s, so starvation is the likely cause, but that was not proved.

**Test.** `a_slow_method_serves_again_within_five_seconds_of_its_loads_end`, on real processes.

**Cost.** A burst that takes the four threads over 2 s is partly refused, where up to 4.4 s of it was answered.
