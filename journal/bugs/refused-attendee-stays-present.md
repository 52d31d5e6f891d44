# An attendee stayed present on tokens that the method refused

Found by a model tester, on real processes.

**How it showed.** `join` refused a token that said `banned`. Ann's socket ended with each short token, and she came back with a banned one within the second before `on_leave`. She stayed for good.

**Cause.** The method ran only for an attendee's first connection.

**Fix.** For a user's further connection, `on_leave` and the method are rehearsed on a draft that is thrown away. A refusal counts if the claims with which the user joined would not get the same one, or if it is of the access rule.

**Rejected.** A real leave and join for each new token would show a false leave at every renewal, since most tokens have an id of their own. Rehearsing the method alone fails one that refuses those who are already in. Heeding every refusal would put those inside a full room out at a failover.

**Wrong at first.** The rehearsed `on_leave` ran as the user, who may not call it, so the method saw her still inside. Four tabs on real processes showed it.

**Wrong again.** A refusal counted whenever the method had read the claims. Another model tester showed that this put a good attendee out of a room whose doors had shut, at a mere renewal of her token. So the first claims are kept, from `finish-upgrade` on, and the two refusals are compared.

**Cost.** Two runs of handlers for each further connection of a user, or four if it is refused, whose log lines show. The object stores the claims of each attendee whose join read them.

**What is left.** A method that refuses newcomers before it looks at the claims never sees a ban, so that attendee stays. Until `finish-upgrade`, only the access rule judges a further connection.

**Test.** `a_method_that_reads_claims_judges_each_token_of_an_attendee_and_counts_them_once`.
