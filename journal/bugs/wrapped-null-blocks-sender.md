**Open.** A JSON null in a newtype blocks the sender that asks for it.

Found by a model tester of the second fixes to stored shapes and effects, on real nodes of ce19bd8.
Its script showed the bug in two runs of two, and not with the trigger left out.

**How it showed.** A client stores null in a `#[data] struct Setting(Value)`, and an object asks for it as `Option<Setting>`. The ask is kept as `crashed`, and
the sender's next message never arrives. It is what is left of [null-reply-blocks-sender](null-reply-blocks-sender.md).

**Cause.** `is_untyped_json`, from 571b708, compares type names, so it misses a newtype and, by reading, `Box<Value>` and `Arc<Value>`.

**d031bd6.** It does not have this bug, which came with c851f1c.

**Fix.** Not tried. It must see through wrappers, and still refuse `Some(None)`.

**Test.** `known_bug_a_json_null_in_a_newtype_holds_up_neither_its_callback_nor_its_sender`,
in `crates/roost-sdk/tests/sdk/known_bugs/members_and_nulls.rs`.
