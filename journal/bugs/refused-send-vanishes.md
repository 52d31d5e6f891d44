# A `send` that its receiver refused left no trace

This was a known issue, first noted by the model that fixed [sends to an invalid id](send-to-invalid-id-is-dropped.md).

- **How it showed.** A wallet gave its ticket to one that was full. The call succeeded, the ticket was gone, and no caller or operator was told.
- **Cause.** A message's refusal is final, and went only to its callback.
- **Fix.** With no callback the message is kept as `errored` (`tasks/refused_sends.rs`), so an operator can see its arguments and retry it. Its task comes due in a week, and then only drops it. No format changed, but 0.3.0 would run that task, so this waits for `finish-upgrade`.
  Larkspur's `unlock` no longer refuses a lock that has lapsed.

The manual let programs be refused as a matter of course, which ruled these out, each by reasoning:

| Option | Why not |
|---|---|
| Keep it as any failed message | Its sender's later messages would wait for an operator |
| Keep it as `exhausted` | That raises the alert that pages |
| Try it again with backoff | It would apply after its sender's later messages, at a time that nobody chose |
| Keep all, for ever | At 100,000 the receiver would refuse requests, an empty one would never retire, and a delete would leave the arguments in exports |

- **Cost.** Two rows and a warning in the log for each. An id with no data is in exports for up to a week, with those arguments. A test that expects `world.failed()` to be empty after a refused `send` now fails.
- **Left.** Past 100 pieces of failed work in one receiver, or after the week, nothing was kept. [Now all are](../closing.md#refusals).
- **Tests.** `failed_work/refusals.rs` among the stories, and the SDK's `refused_sends.rs`.
