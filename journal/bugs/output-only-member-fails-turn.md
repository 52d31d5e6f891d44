# A sound timer, message or reply failed its turn for a member that was only for output

Found by a model tester of the fix for [untagged arguments](untagged-argument-accepted-then-stuck.md). No release has it.

- **How it showed.** A type with no `#[data]` had a flattened member, and one with `skip_deserializing` and `skip_serializing_if`. Each turn that passed it was a 500, or an `unfit_reply`, and retiring the member did not help.
- **Cause.** With no schema, and with no call of `skip_field` from serde, such a member looks just like one that an earlier untagged variant has lost.
- **Fix.** The sender no longer checks arguments and replies for lost members, and the older bug is open again.
- **What stays.** The receiver cannot tell such a member from another build's either, so [the work waits](unread-member-stops-work.md) until the member is retired, and the tester's program still does not run as on d031bd6.
  Retiring it beforehand was tried, and does not help: a retirement ends when a build writes the member again. `#[data]` on the type does. The receiver's check stays, since without it a rollback would lose members.
- **Weighed.** Checking only types with a schema is not exact, since `serialize_with` can write what no schema shows. A sender that left out what it cannot read would deliver these, but would drop a lost variant's member in silence.
- **Tests.** `a_member_that_is_only_for_output_fails_no_turn_and_can_be_retired`, and the `known_bug_` test after it.
- **Cost.** The older bug.
