# A callback's null reached the client as a default

Found by a model tester, whose part was the fixes to TypeScript handlers. It came with [the check of a callback's answer](later-answer-skips-returns.md), and was in no release.

**How it showed.** A callback answered `{ limit: null }`. The called method's type had a default of 4 there, and the client got 4.

**Cause.** Taking the answer as the callback's type made a null and a missing member the same. The method's type then filled both in.

**Fix.** What is taken from JavaScript keeps the two apart. Both are still written as null, so nothing that is stored changes, and it costs nothing.

**Test.** `a_methods_default_fills_what_its_callback_left_out_and_not_a_null`.
