# A read made a first `expireAfter` delete an object

Found by a model tester of apps. 0.3.0 has it too.

**How it showed.** A TypeScript release added `expireAfter` and a migration. An older wallet was read once, and was deleted one span later. Its twin, which nobody read, kept its 700 cents.

**Cause.** A read commits the migration that it runs. The owner took any committed change for a write, and recorded its time and the new span. In Rust the same read put an expiry off.

**Fix.** A turn's changes say whether only its migration made them. The owner and a `World` then leave the last write as it was.

**Considered.** The owner could go by whether the request is a read. That misses a message to a read-only method, a transient method, and a writing method that stores nothing, none of which is a write without a migration.

**Cost.** A turn sets one flag with each change, which was not timed. Such a migration writes one small row more. An owner of 0.3.0 still counts it as a write, and so does a build whose class has no span.

**Tests.** `a_read_that_migrates_does_not_begin_a_first_span`, `a_read_that_migrates_does_not_put_off_expiry`, and its twin in a `World`.
