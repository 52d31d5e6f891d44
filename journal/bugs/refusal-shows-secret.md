# A refusal put a secret in logs and in commands' output

**Found by** a model tester of [the fix that hid secrets in methods' lines](method-logs-a-secret.md).

**How it showed.** A timer or a message threw a refusal whose detail had a secret. The node's log, `roost failed list` and `roost inspect` printed it. `roost tail` printed one that was a key in a result that did not fit its type.

**Cause.** Only a panic was hidden, and the sandbox logged an unfit result before that.

**Fix.** Every failure that no client or callback awaits is hidden as it leaves the method, before anything stores it. The sandbox hides the fault that it logs.
To hide every refusal would be simpler, but would change the answers that apps get, and blank them while a node has yet to read the secrets.

**Cost.** Such a node leaves out the detail of a kept refusal, as it does a panic's.

**What is left.** Codes, complaints and cuts [came later](secret-shows-in-other-forms.md). Errors that are already stored stay as they are.

**Test.** `a_secret_is_hidden_in_a_kept_refusal_and_an_unfit_result_but_not_in_an_answer`, which showed both leaks on the build before the fix.
