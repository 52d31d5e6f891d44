# A send that its callback refused left no trace

Found by a model tester, on real processes of 0.5.0. The rule is in [interruptions](../interruptions.md). The tests are in `roost-sim`'s stories.

- **How it showed.** A payroll sent a payment to a method that answers from a callback. The callback took it back and refused. Nothing was listed or logged.
- **Cause.** Only a caller who waits got a promise, so the refusal had nowhere to go.
- **Fix.** A `send` or a timer that answers later gets a promise to nobody, whose tail has the call. A refusal lists that as a refused send, a timer's as one from the object itself. A `World` does the same.
- **Wrong guess.** A retry could keep the message's lineage. But its effects have run and been taken back, and a provider would answer the old key from its record. So it descends from the refusing callback.
- **Dropped.** A new kind of promise, which 0.5.0 could not read.
- **Cost.** One row, with the call's arguments, until the answer.
- **Tests.** `interruptions::later_refusals`.
