# One user's two watches shut a method for everyone, if they restarted their gateway

**Found by** a model tester of [the fix for one caller](two-crashes-block-everyone.md).

**How it showed.** A user started two watches that used a bad address. Every caller of that method on that object then got 500 `blocked`.

**Cause.** Only the gateway knows who is behind a watch or a trusted call, and it said so after the crash. One that restarted at once never did.

**Fix.** While it waits for such a call, the gateway keeps the asker in a fixed table of atomic words. The signal handler looks there, and writes the asker into its note.
To hand the asker to the thread with the turn was not tried: it would pass through the core, for every call.

**Cost.** A hash of the call and three atomic writes for each trusted call and each new watch, which was not timed. A later call may take one of the 16,384 places from an earlier one, whose crash then counts in full, as before.

**Test.** `one_users_watches_that_restart_their_gateway_shut_no_object_for_others`, which was expected to fail before.
