# An argument that read back as an earlier untagged variant blocked its sender's mail

Found by a model tester of the clients. d031bd6 delivers the message without the member.

- **How it showed.** A turn sent `Split { card, voucher }`, which serde reads as `Card { card }`. It committed. The message was kept as `unsupported`, and the sender's next one waited behind it. Timers and effects stuck likewise.
- **Cause.** Only rows were checked for this. The receiver saw a member that it ignores, and took it for another build's.
- **What failed.** The check of rows was once applied to effects, arguments and replies. It refused sound programs, and was undone.
- **Fix.** Every argument now has a schema, which tells a member that is only for output from one that is lost. So arguments and effects get [the check of rows](untagged-variant-loses-data.md), and the turn fails before it is acknowledged.
- **Cost.** A lookup under a read lock for each argument that is no `String` or `u64`. `CALL` panics on such a value in a client too, as it does on a NaN. There the member used to be dropped in silence.
- **Tests.** `an_argument_that_would_be_read_as_another_variant_undoes_its_turn`, and `a_member_that_is_only_for_output_holds_up_no_work` for the first try's mistake.
