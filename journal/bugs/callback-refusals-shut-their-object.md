# Sends that a callback refuses pass the cap

**Open.** A model tester found it, on real processes of a build of 0.6.0. It came with the fix that keeps such sends, which 0.5.0 dropped with no trace. That was worse, so the fix stays.

**How to show it.** Have one object send 104,000 messages to another, whose method leaves its answer to a callback that refuses. All are kept. Another client's call that sends a message then gets 429 until an operator discards them.

**Cause.** `keep_send_refused_later` does not look at `MAX_REFUSED_SENDS`. By then the message has been acknowledged, so its sender can no longer be held up.

**A fix to try.** While refusals are full, fail the turn of a `send` that leaves its answer to a callback.
