# An argument that read back as an earlier untagged variant blocked its sender's mail

Found by a model tester of the clients. d031bd6 delivers the message without the member.

- **How it showed.** A turn sent `Split { card, voucher }`, which serde reads as `Card { card }`. It committed. The message was kept as `unsupported`, and the sender's next one waited behind it. Timers and effects stuck likewise.
- **Cause.** Only rows were checked for this. The receiver saw a member that it ignored, and took it for another build's.
- **Fix.** Rows, arguments and replies share one check, and the turn that makes such a value is undone.
- **Still open for effects.** The same check was tried there, and undid the turn of an effect that has a flattened member beside one that is only for output. An effect has no schema, so the two look alike.
  That would have refused sound programs, so it was taken out. Such an effect is still acknowledged and kept, as `known_bug_so_does_such_an_effect` shows.
- **Test.** `an_argument_that_would_be_read_as_another_variant_undoes_its_turn`.
- **Cost.** An argument whose type may have an untagged enum is read and written once more. Not measured.
