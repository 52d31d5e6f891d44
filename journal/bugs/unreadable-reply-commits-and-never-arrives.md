# A reply that its own type cannot read commits, and never arrives

**Open.** Found by a model tester of the clients. d031bd6 has it too.

- **How it shows.** A method replies with a tagged enum that holds a map with integer keys, which serde writes and cannot read. Its sale commits, and the callback is kept as `unsupported`.
  Nothing is lost: `roost failed list` shows it, and it arrives once a build can read it. The same goes for an effect's output.
- **Cause.** Rows and arguments are read back when they are written. Replies are checked only for NaN and depth.
- **What was tried.** Each reply was read back as its callback would read it, and its turn undone if that failed. The first try read the bare reply, and so refused `Some(None)`, whose mark is read only inside an object.
  The second [stopped sound classes from compiling](borrowed-result-no-longer-compiles.md) and refused sound replies, and was undone.
- **Elsewhere.** `edge::json` sent a NaN as null, as the tester suspected. It now fails the handler.
- **Tests.** `known_bug_a_reply_that_its_type_would_not_read_back_undoes_its_turn` and `an_edge_handler_never_sends_a_nan_as_null`.
