# `--timers then` lost a failed timer and its object

Found by a model tester of the operator's tools. 0.3.0 has it too.

**How it showed.** A blocked timer had kept an object past its `expireAfter`. After the import of a `--class` file, or with `--fill-from`, the object was deleted within seconds and the timer never ran.

**Cause.** A failed timer is a task that is due at its next try, and a record beside it. The record puts the expiry off. The import kept the task, and dropped the record with the object's other work.
Two more paths did the same: a partial export of an object that was moving to a lost shard, and putting one object back.

**Fix.** The first three paths now share `WorkFilter`, which keeps the records of failed timers and counts them anew. A put-back gives its timers new numbers in a live object, so it cannot keep their records.
It gives a failed timer its first time back, so that it rings at once, and makes a new record if it fails again.

**Considered.** The owner could count the records, or stage them for a put-back. But an owner of 0.3.0 does neither, and the command can do both for it.

**Cost.** An object that only a failed message or effect had kept still expires after such an import, since that work is left out.

**Tests.** The three stories of `lifetimes/failed_timers.rs`.
