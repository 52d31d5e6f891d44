# A reply that its own type could not read committed, and never arrived

Found by a model tester of the clients. d031bd6 has it too.

- **How it showed.** A method replied with a tagged enum that held a map with integer keys, which serde writes and cannot read. Its sale committed, and the callback was kept as `unsupported`.
- **Cause.** Rows and arguments were read back when they were written. Replies were checked only for NaN and depth.
- **Fix.** A reply is read back as its callback would read it, and checked for [untagged variants](untagged-argument-accepted-then-stuck.md). If that fails, the turn is undone and the callback hears `unfit_reply`.
  A result need not be readable, so the macro asks the compiler. It does not ask of a type with a `&`, where the question itself would not compile.
  The first try read the bare reply, and so refused `Some(None)`, whose mark is read only inside an object. An older story caught that.
- **What stays.** An effect's output is not read back. Its work is done and cannot be undone, so a check could only run the effect again and again. Kept with its callback, the output is safe, is listed by `roost failed list`, and arrives once a build can read it.
- **Elsewhere.** `edge::json` sent a NaN as null, as the tester suspected. It now fails the handler.
- **Tests.** `a_reply_that_its_type_would_not_read_back_undoes_its_turn` and `an_edge_handler_never_sends_a_nan_as_null`.
- **Cost.** Each message's result is parsed once more, awaited or not, and each result type adds code to compile. Neither was measured.
