# Refused calls and read-only messages kept an object from expiring

Report: `tenant/expiry-put-off-by-non-writes`. Found by the model tester of tenants' code.

- **How it showed.** A one-time code with an `expire_after` of 3 s got a wrong guess under a key, or a read-only message, once a second. It still held its secret after 15 s, at version 1.
- **Cause.** Expiry counted from `header.time`, which is also the object's clock. Recording a key, queueing a task, and a task that writes nothing all move it.
- **Fix.** An object of a class that expires keeps the time of its last write in a row of its own, with the version that it is about (`rows/last_write.rs`). With no row, or one of another
  version, the clock stands in, which is never earlier. So old objects need no seeding, and a write by d031bd6 or by a build with no expiry makes the row void. Moves carry it like any row,
  and d031bd6 carries it unread, so the fix does not wait for `finish-upgrade`.
- **Also.** A task that is due after the expiry now runs after it. Tasks used to go first, so a stream of messages would still have kept the object.
- **Objects that are ahead.** A refusal under fast clocks moves the object's clock and not its last write, and once the clocks are put back the difference would pass for idle time.
  So when an object's time is found stuck in the future, its expiry counts from there, as it did before. That is late, never early.
- **Tests.** `lifetimes::expiry` in `roost-sim`: `refused_calls_do_not_put_off_expiry`, `messages_that_only_read_do_not_put_off_expiry` and `the_last_write_is_remembered_through_moves_and_restarts`.
  `a_refusal_under_fast_clocks_brings_no_expiry_forward` and `a_write_under_a_build_with_no_expiry_counts_when_the_expiry_is_back` guard against expiring early.
- **Dropped.** A field in the header: it needs new variants of the row, the handoff and the export's answer, and would wait for `finish-upgrade`. Bytes after the header: a move drops them.
- **Cost.** For classes that expire, one more read when an object wakes or a snapshot is checked, and a row of about 12 bytes the first time that its clock moves after a write. Not measured.
  A program that kept objects alive with calls that change nothing must now write.
