# Nobody hears of a `send` that its receiver refuses

**Open.** A model found it by reading, beside [sends to invalid ids](send-to-invalid-id-is-dropped.md).

**How it shows.** A wallet gives up a ticket and sends it to another, which refuses it. The call succeeds, the ticket is gone, and no failed work is listed. With `ask` the sender hears.

**Cause.** A refusal is final, and a `send` has no callback. Keeping it as failed work would block the pair's later messages, and Larkspur's `unlock` is refused in ordinary use.

**Test.** `known_bug_somebody_hears_of_a_send_that_its_receiver_refuses`, in a `World`.
