# What a deleted object refuses after it has retired is kept

**An assumption**, now that [every refusal is kept](../closing.md#refusals). A model noted it as what [the mark of a delete](empty-objects-callback-vanishes.md) leaves open.

**How it shows.** A `send` or a callback reaches an id some seconds after its delete, and is refused. It is listed as failed work, and exports have its arguments: a `send` for a week, and a callback until it is discarded.

**Cause.** Nothing is left of a retired object, so its id looks like one that never had data.

**Why no rule is safe in both cases.** To drop the work would lose, in silence, a purchase that an object with no data refuses. To keep a mark for ever would keep every deleted id, which is often the very thing to forget, and a mark with any end only moves the limit.
`roost backup erase` refuses while the id has such work, and says to discard it.

**Test.** `assumed_a_send_that_a_deleted_object_refuses_is_kept_with_its_arguments`.
