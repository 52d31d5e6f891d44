# A JSON null in a newtype blocked the sender that asked for it

Found by a model tester of the second fixes to stored shapes and effects, on real nodes of ce19bd8.
Its script showed the bug in two runs of two, and not with the trigger left out.

**How it showed.** A client stores null in a `#[data] struct Setting(Value)`, and an object asks for it as `Option<Setting>`. The ask is kept as `crashed`, and
the sender's next message never arrives. It is what is left of [null-reply-blocks-sender](null-reply-blocks-sender.md).

**Cause.** `is_untyped_json`, from 571b708, compares type names, so it misses a newtype and, by reading, `Box<Value>` and `Arc<Value>`.

**d031bd6.** It does not have this bug, which came with c851f1c.

**Fix.** Nothing is told by its type's name now. In a reply or an output each `Some` around a null is written as a tab before it, and the callback reads it
back (`outcome.rs`). So `Some(None)`, `Some(())` and `Some` of a null `Value` all arrive, and none holds up its sender. A reply that JSON cannot carry at all, such as
a NaN, undoes its turn, and the callback hears the refusal `unfit_reply`.

**Tried or weighed.**

- A refusal for every such reply. It is true of a message, whose turn is undone, but not of an effect, whose work is done. And d031bd6 let these programs run.
- A marker object in place of the null. d031bd6 could not read it, and a client could send one inside a `Json`.
- Trusting the marks alone. The usual patch struct puts one `Some` back by itself, and would get one too many. So the value is written again, and its marks counted.

**Cost.** A callback's outcome is scanned once more, which was not measured. A callback that stores `Some` of a null `Value` now meets the rule for rows, and
fails, where it used to be given `None`. A callback that runs on d031bd6 still hears `None`.

**Tests.** `a_json_null_in_a_newtype_holds_up_neither_its_callback_nor_its_sender` in `members_and_nulls.rs`, `passed_values.rs`, those in `outcome.rs`, and `replies` in `roost-sim`.
