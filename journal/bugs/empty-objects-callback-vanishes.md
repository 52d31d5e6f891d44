# A callback of an object with no data vanished, or was not tried again

Found by a model tester of purchases, with the guide's own `Sale`, which stored nothing.

- **How it showed.** After a card was charged, a callback that threw a refusal was gone, and `roost failed list` showed nothing. One that crashed once was not tried again until its object had a new owner.
- **Cause.** Both rules were meant for deleted objects, and went by whether the object has data. An object that only passes work on never has any.
- **Fix.** A crash is tried again with backoff, as on any object: a time limit, a block or a full backlog can pass with no change of state. A refusal is kept and listed as `exhausted`, which raises the alert, until an operator retries or discards it.
- **Cost.** A callback that returned an error to mean "my object is gone" may now leave work for an operator, and keep the empty object until then. It should return `Ok`.
- **Tests.** The stories `a_callback_that_refuses_on_an_empty_object_runs_again_only_when_told` and `a_callback_that_panics_on_an_empty_object_is_tried_again_with_backoff`, and the like for a `World`.

These were weighed, and not built:

| Option | Why not |
|---|---|
| Give up a crashed callback of a deleted object | A deleted checkout may owe a refund |
| Try a refusal again with backoff | `paid` refuses because its order was deleted, somebody uses the id again, and the next try marks the new order as paid |

**What a model tester of the fix found.** An app that followed 0.3.0's manual refused in a callback because its user had been deleted. The callback was kept, and the user's address stayed in exports.
A delete of data now leaves a mark, which the next request that writes removes, and a refusal beside the mark is final. The mark goes when the object retires, and is in no export, so a reply that comes later is still kept: nothing then tells the object from one that was never filled.
It is a new kind of row, so until `finish-upgrade` every refusal on an empty object is final, as in 0.3.0. It costs each delete one row. The story is `a_callbacks_refusal_is_final_if_its_object_was_deleted`.
