# A `DELETE` dropped timers that were due

Report: `edge-leads/delete-skips-due-timer`. Found by the model tester of the edge's leads.

- **How it showed.** An auction's timer was due, and had yet to tell the ledger. A `DELETE` got 200, and the ledger never heard. It took a chain of timers, a rush of them, or a short pause.
- **Cause.** Operators' orders pass due tasks, so that a runaway timer cannot lock them out. Any operation without a method counted as one, a client's `DELETE` too.
  It passed due messages and callbacks in the same way.
- **Fix.** A `DELETE` waits as a call does. The same loss had a second way in: an owner whose build is older than the object's schema runs no task, so none counted as due.
  There a `DELETE` now gets `old_build` while one is.
- **Test.** `lifetimes::deletes` in `roost-sim`.
- **Dropped.** Letting a `DELETE` pass after a minute of unbroken timers. It would stop a runaway, but would cut short an honest chain that is as long.
- **Later.** [A `DELETE` passes a timer that does nothing but set itself](runaway-timer-cannot-be-deleted.md).
- **Cost.** A timer that sets itself for now without end can no longer be stopped by deleting its object. It takes a deploy. `inspect`, `move` and `failed` still pass it.
