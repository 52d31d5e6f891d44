# A join got a refusal from before the write that lifted it

Found by a model tester of the clients, behind HAProxy, which keeps a closed stream open at the node for a while. A second tab does the same.

**How it showed.** A client was refused, opened the room, and was refused for 5 s more.

**Cause.** Visits with the same arguments share a feed, which kept its refusal until its next try and gave it to newcomers.

**Fix.** A newcomer to a refused visit has the join run again, and waits for that answer. It costs one call for each refused attempt, as a first one does.

**Test.** `a_join_gets_no_refusal_from_before_it_was_asked_for`.
