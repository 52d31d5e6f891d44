# `Some(None)` became `None` on its way

Report: `tenant/some-none-argument-becomes-none`. Found by the model tester of tenants' code.

## How it showed

`patch(Some(None))`, meant to clear a seat's holder, arrived as `patch(None)` by timer and by message, so the seat stayed held. A reply changed in the same way, and
`Some` of a null `Json` read from its cell as `None`. Each turn succeeded.

## Cause

JSON writes both as `null`. A row was read back to catch that. For an argument the count of such options was taken and thrown away, and replies and effects'
outputs had no check. A `Json` passes through serde as a struct, so its null was not seen as one.

## Fix

- An argument of a timer, a message, an effect, a callback or an edge handler's call is read back, as a row is.
- An awaited reply or output with such a value counted as a panic at first, which held up its sender. It is now [carried exactly](wrapped-null-blocks-sender.md).
- The check sees a null `Json`.

## Tests

`passed_values` in `roost-sdk`, and `replies` in `roost-sim`.

## What failed

- **Refusing every `Some` of a null in an argument.** The usual patch struct, which skips `None` and reads a null as `Some(None)`, does come back whole, and works today.
- **Reading replies back too.** A result's type need only be `Serialize`. Choosing by trait bounds in the macro, as it does to spot a `Result`, does not compile for a
  method that returns `&'static str`: the compiler picks the `DeserializeOwned` branch and then rejects its lifetime.
- **Checking every result for it.** A client that reads `Table<K, ()>::get` or an `Option<Json>` expects `null`, and a message with no callback has no reader.

## Cost

- Each argument that is not a `String` is parsed once more. That was not measured.
- The check went too far in two ways: see [unread outputs](unread-output-repeats-effect.md) and [null replies](null-reply-blocks-sender.md).
- A request's result still shows `Some(None)` as `null`, to clients and to edge handlers.
