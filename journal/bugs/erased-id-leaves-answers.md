# An erased id left its stored answers in later exports

`roost backup erase` hid an id up to a time. But a deleted object stays as a shell while it has idempotency records, whose answers can quote its data. So an export of any later time had them, and the id.

## What else outlives a delete

| Left over | Now |
|---|---|
| Idempotency records | The erasure names the id's version, and each record has its answer's. Readers drop those up to it, so a later use of the id keeps its own. |
| Messages, callbacks and effects under way | They name no version, and dropping one could lose a refund. The command refuses until they have ended. |
| The list of effects that failed for good | Dropped for any erased id. Only `roost inspect` reads it. |
| Whole states, if the time had just been set back | The erasure ended at the clock's time, and the stamps were ahead of that. It now ends at the owner's own stamp, which also spares the command a wait of 2 s. |

Blanking the answers and keeping the records would still refuse a repeat in a restored cluster. But a record's name has the caller, and its object the id, which is often the very thing to forget.

`an_erased_id_is_never_read_back_and_can_be_used_again` covers the records. The last row was found by reading, and `an_id_that_is_erased_just_after_the_time_was_set_back_is_hidden_at_the_later_times` covers it.
