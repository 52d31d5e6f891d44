# A callback of an object with no data vanished, or was not tried again

Found by a model tester of purchases, with the guide's own `Sale`, which stored nothing.

- **How it showed.** After a card was charged, a callback that threw a refusal was gone, and `roost failed list` showed nothing. One that crashed once was not tried again until its object had a new owner.
- **Cause.** Both rules were meant for deleted objects, and went by whether the object has data. An object that only passes work on never has any.
- **Fix.** A crash is tried again with backoff, as on any object: a time limit, a block or a full backlog can pass with no change of state. A refusal is kept and listed as `exhausted`, which raises the alert, until an operator retries or discards it.
- **Cost.** A callback that returned an error to mean "my object is gone" now leaves work for an operator, and keeps the empty object until then. It should return `Ok`.
- **Tests.** The stories `a_callback_that_refuses_on_an_empty_object_runs_again_only_when_told` and `a_callback_that_panics_on_an_empty_object_is_tried_again_with_backoff`, and the like for a `World`.

These were weighed, and not built:

| Option | Why not |
|---|---|
| Keep the old rules for deleted objects alone | A deleted object that awaits a reply retires, and the reply then finds one that was never filled. And a deleted checkout may owe a refund |
| Try a refusal again with backoff | `paid` refuses because its order was deleted, somebody uses the id again, and the next try marks the new order as paid |
