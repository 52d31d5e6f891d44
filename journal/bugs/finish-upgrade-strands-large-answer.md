# `finish-upgrade` stranded callbacks that had large answers

Found by a model tester, whose part was the fixes to sales. It came with [storing the called method's type](deploy-strands-answering-callback.md) in every case, and was in no release.

- **How it showed.** A callback of an app from 0.3.0 answered 8,900 small objects, on a debug build. After `finish-upgrade` it passed the turn's 35 ms on every try, and its payment was not recorded.
- **Cause.** The answer was taken as the callback's type, given back to JavaScript, and taken again as the method's, though the two were equal.
- **Fix.** `conform` skips a stored type that equals the one that the answer was last taken as, anywhere in a chain of callbacks. If a stored type did not fit and the present one was used, it compares with that one, or a widened answer would leak.
- **Cost.** A comparison of two types for each waiting method. It was not timed.
- **Left.** Where the types differ, the second pass is what keeps a member from the client. It still counts against the turn.
- **Test.** `an_answer_is_not_taken_again_as_the_type_that_it_has` failed without the fix. It measures no time: only a copy of the answer inherits a mark from `Object.prototype`.
