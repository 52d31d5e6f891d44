# A callback's answer skipped the type of the method that was called

Found by a model tester, whose part was TypeScript apps.

**How it showed.** A method for users returned `{ seat, fee }`, and its callback `{ seat, doorCode }`. `tsc` accepts that. The client got the door code and no fee.

**Cause.** Only the callback's `returns` was applied. Its turn did not know which method it answered for.

**Fix.** Where the two types differ, the method's name [and type](deploy-strands-answering-callback.md) travel among the callback's stored arguments, through any chain of callbacks. The answer is then given to the sandbox and taken again as each method's type.
Going by JSON would not do: there an absent value is null, which no default fills in. Deployed apps get the fix.

| Other option | Against it |
|---|---|
| Fail the first turn unless the types are equal | Deployed apps would answer 500 |
| Apply the type where the answer is delivered | The core, the stored keys and the reply to an asking object would each need the app's types |
| Hide the name where 0.3.0 ignores it, as a first of two `outcome` members | It rests on an accident of one parser |

**What stays.** 0.3.0 would refuse the new argument, so it is stored only once the upgrade is finished. Calls that began earlier are answered as before.
A callback's refusal is still checked only against its own `refusals`. `tsc` compares the two lists, and to fail that turn would hold back the refund in it.

**Cost.** Each turn that names an answering callback compares two types. An answer that does not fit the method's type now leaves its callback as failed work.

**Tests.** "an answer that comes through two callbacks has the type of the method that was called", and `a_callback_names_the_method_that_it_answers_only_once_the_upgrade_is_finished`.
