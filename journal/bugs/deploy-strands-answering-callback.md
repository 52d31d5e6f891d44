# A deploy that changed a method's result stranded its callback

Found by a model tester, whose part was the fixes to TypeScript handlers. It came with [the check of a callback's answer](later-answer-skips-returns.md), and was in no release.

**How it showed.** While a payment ran, a deploy added `row` to the result of `buy`, and kept the old callback for old calls. The bank charged, and that callback became failed work for lack of `row`.

**Cause.** Only the method's name was stored, so the answer was held to a type that its caller had never been promised.

**Fix.** The type is stored with the name. Our first plan stopped there, but it would strand a call whose deploy renames a member in both the method and the callback. So if the stored type does not fit, the present one is tried.

| Other option | Against it |
|---|---|
| Keep the callback's changes, and fail only the answer | A client or an object reads a callback's failure as "nothing was applied", and the order is paid |
| Send the answer unchecked if it does not fit | The door code would leak again |
| Keep only the members that the present type has | After a rename, the old caller would get `{}` |

At first nothing was stored where the two types were equal. A call that waited while a deploy widened only the callback then got the wider answer, door code and all. We had found that by reading, and `a_call_that_waits_while_a_deploy_widens_its_callbacks_result_gets_only_its_own_methods` showed it.

**Cost.** Each waiting call whose method declares `returns` stores that type as JSON, and its answer is checked twice [if the types differ](finish-upgrade-strands-large-answer.md). We did not time that.

**Test.** `a_deploy_that_changes_a_methods_result_strands_no_callback_that_answers_for_it`.
