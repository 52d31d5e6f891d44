# A reply that its own type could not read committed, and never arrived

Found by a model tester of the clients. d031bd6 has it too.

- **How it showed.** A method replied with a tagged enum that holds a map with integer keys, which serde writes and cannot read. Its sale committed, and the callback was kept as `unsupported`.
- **Cause.** Rows and arguments are read back when they are written. Replies were checked only for NaN and depth.
- **What failed.** The first try read the bare reply, and so refused `Some(None)`, whose mark is read only inside an object.
  The second asked the compiler whether a result can be read, and [stopped sound classes from compiling](borrowed-result-no-longer-compiles.md).
- **Fix.** The reader comes from the other end. A callback's type can always be read, so each callback leaves a reader under that type's name as its class is defined. A reply of that type is read back with it.
  If that fails or [loses data](untagged-variant-loses-data.md), the turn is undone and the callback hears `unfit_reply`.
- **Effects.** Their work cannot be undone. An output that cannot be read is still kept and listed with its callback, which is better than doing the work again. One that would arrive changed counts as a panic of its effect, as a NaN does.
- **Cost.** A lookup for each reply, and one more parse if some callback awaits its type. That was not measured.
- **Elsewhere.** `edge::json` sent a NaN as null, as the tester suspected. It now fails the handler.
- **Tests.** `a_reply_that_its_type_would_not_read_back_undoes_its_turn`, `an_output_that_would_change_fails_its_attempt` and `an_edge_handler_never_sends_a_nan_as_null`.
