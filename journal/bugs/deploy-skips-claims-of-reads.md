# During a deploy, users got answers whose claims they lacked

Found by a model tester, on real processes.

**How it showed.** A deploy added `claims` to a read, and buyers' addresses to its answer. In 8 of 15 deploys with no fault, users with no claims got the addresses.

**Cause.** Only the gateway checked a read's claims, by its own release. An owner or a copy answered by another.

**Fix.** Claims go with every request of a user. An owner checks them in the turn. A copy's reader checks the whole right by the code that it is about to answer with, before it looks in its cache, and otherwise leaves the read to the owner. A region's holder is sent no claims, so it answers only methods that require none.

**Rejected.** Comparing the answering deploy with the gateway's, as watches do, does nothing for compiled-in classes, which have no number. Sending claims to holders needs a new message, and so would wait for `finish-upgrade`.

**Cost.** A user's read carries its claims, and a snapshot read is authorised twice. One that requires claims is answered by its gateway's copy or by the owner, and by no other node. Not measured.

**What stays.** Nodes of 0.5.0 send and check as before. By reading, a watch of a compiled-in class is still admitted only by its gateway's build, during a rolling restart.

**Test.** `whichever_node_answers_a_read_checks_its_claims_by_the_code_that_answers`, in the simulator, and `a_gateway_that_lacks_a_deploy_gets_no_answer_past_its_claims`.
