# A gateway that resumes after a long pause applies old writes again

**Open.** Covers `clients/thawed-gateway-replays-writes`, found by the model tester of clients.

**How it showed.** One node was paused while clients called it. They failed over, and had their answers within 1.2 s. When it resumed after 961 s, a ticket was
added twice and a register went back from "new" to "old", in 3 runs of 3. A pause of 30 s did no harm.

**Cause.** A try that its client gave up stays in the paused node's socket, and carries no deadline. The node counts its time from when it reads it, and by then
the owner has forgotten the key.

**A fix.** A node that notices a long pause could drop every connection unread, queued ones too. That leaves paused proxies. For those, clients would send one
stamp from the cluster with every try, and owners would refuse stamps as old as any key that they have forgotten, as `dedup/attempts.rs` does. That horizon must
survive deletes, moves and exports, and must not use the client's clock. A late copy with no stamp cannot be told from a new write.

**Test.** `known_bug_a_write_that_its_client_retried_at_once_never_applies_again`, in simulated time. It holds with a pause of 30 s. The simulator has no
sockets, so a fix in the node's HTTP layer must be given to its driver too.
