# A result of infinity or NaN was sent as null

Report: `clients/infinite-result-becomes-null`. Found by the model tester of the clients.

- **How it showed.** A method or an effect returned an average over nothing. Its callback was kept for ever as `unsupported`, since the stored null is no `f64`,
  or heard `None` for an `Option<f64>`. Over HTTP it was a 200 with `null`, where OpenAPI says number.
- **Cause.** `serde_json` writes such a number as null. Rows and arguments were checked for that, and results and outputs were not.
- **Fix.** It counts as a panic where it is made. A request's turn is undone and gets 500. A message that a callback awaits, or an effect, is kept as `crashed`,
  so a deploy can mend it. A result that nobody reads, a timer's or that of a plain `send`, is not checked.
- **Test.** `a_number_that_json_lacks_is_never_a_result_a_reply_or_an_output` in `roost-sdk`'s `passed_values`.
- **A wrong guess.** [The fix for `Some(None)`](some-none-argument-becomes-none.md) first left requests alone, as if every null were the client's to read. That holds for
  an option, whose schema allows null, and not for a number. The whole check for rows would be too much here: it refuses results nested past 127 levels, which clients can read.
- **Cost.** Each request's result is walked once more, which was not measured. A program that relied on the null must return an `Option`. Callbacks that
  hold such a null already stay `unsupported` until they are discarded.
