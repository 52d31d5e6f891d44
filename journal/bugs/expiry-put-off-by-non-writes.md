# Refused calls and read-only messages keep an object from expiring

**Open.** Covers `tenant/expiry-put-off-by-non-writes`, found by the model tester of tenants' code.

**How it showed.** A one-time code with an `expire_after` of 3 s got a wrong guess under a key, or a read-only message, once a second. It still held its secret
after 15 s, at version 1.

**Cause.** Expiry counts from `header.time`, which is also the object's clock. Recording a key, queueing a task, and a task that writes nothing all move it.

**A fix.** Store the last write's time apart. Seed it from the old time, since zero would delete everything.

**Test.** `known_bug_refused_calls_do_not_put_off_expiry` and `known_bug_messages_that_only_read_do_not_put_off_expiry`. They hold with no key, and with the
messages sent elsewhere.
