# A stored JSON null held up a sender's messages

Report: `fix-effects/null-reply-blocks-sender`. Found by a model tester of [the fix for `Some(None)`](some-none-argument-becomes-none.md).

- **How it showed.** A client stored `null` in a table of `Value`. An `ask` that returned it as `Option<Value>` was kept as `crashed`, and its sender's later messages waited behind it.
- **Cause.** The check of replies refused any `Some` of a null, as a fault of the program. In untyped JSON it is the client that chooses the null.
- **Fix.** That part is undone: in a reply or an output, `Some` of a null `Value` or `Json` arrives as `None`, as it did in the last release. `Some(None)` and `Some(())` are still refused.
- **Test.** `a_json_null_in_a_reply_holds_up_neither_its_callback_nor_its_sender` in `roost-sdk`'s `passed_values`.
- **Dropped.** Passing whatever serde writes as a unit, which is how a null `Value` looks. A set's `get` returns `Some(())`, and its callback would hear that the member is missing.
  So the type is told by its name. A wrapper of a `Value` is still refused.
- **Since replaced.** The callback could not tell that null from `None`. Replies now [carry it exactly](wrapped-null-blocks-sender.md).
- **Cost.** A comparison of type names for each `Some` that is checked. That was not measured.
