# An argument that reads back as an earlier untagged variant blocks its sender's mail

**Open.** Found by a model tester of the clients. d031bd6 delivers the message without the member.

- **How it shows.** A turn sends `Split { card, voucher }`, which serde reads as `Card { card }`. It commits. The message is kept as `unsupported`, and the sender's next one waits behind it. Timers and effects stick likewise.
- **Cause.** Only rows are checked for this. The receiver sees a member that it ignores, and takes it for another build's.
- **What was tried.** The check of rows was applied to effects, arguments and replies, to undo the turn that made such a value. It refused sound programs, and was undone, first for effects and then for all.
- **Test.** `known_bug_an_argument_that_would_be_read_as_another_variant_undoes_its_turn`.
