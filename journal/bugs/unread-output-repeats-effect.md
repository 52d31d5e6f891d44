# An effect that had succeeded ran again without end

Report: `fix-effects/unread-output-repeats-effect`. Found by a model tester of [the fix for `Some(None)`](some-none-argument-becomes-none.md).

- **How it showed.** An effect with no callback sent a mail, and returned `Some` of a null from the service's answer. It was sent again and again, though `MAX_ATTEMPTS` was 1.
- **Cause.** Every output was checked, and a bad one counts as a panic, which uses up no attempt. Whoever ran the handler did not know if there was a callback.
- **Fix.** The owner says so with each run. An output that nobody awaits is neither checked nor encoded, so its size no longer fails it either.
- **Test.** `an_effect_with_no_callback_succeeds_whatever_its_output` in `roost-sdk`'s `passed_values`.
- **Cost.** None. An effect whose callback would misread its output, such as a NaN, is still kept as `crashed` and run again under its key until a deploy mends it.
