# An edge handler's snapshot was behind the handler's own write

Found in this round by a model tester of the clients, and reported as `edge-snapshot-goes-backwards`.

**How it showed.** With no fault, at a gateway in the owner's metro, a handler's write returned 81 and its next snapshot 80, in 40 of 40 requests. A client's `Roost-Min-Version` was ignored.

**Cause.** The node asked for version 0 in every snapshot of a handler, and dropped each answer's version.

**Fix.** Each request keeps the latest version that it has had of each object, from refusals too, and no snapshot may be older. If the request has `Roost-Min-Version`, owners answer its snapshots.

**Not done.** Using that header as every snapshot's floor: a version belongs to one object, and a route may read several, so others would fail with 422. Giving handlers the versions would be a new feature.

**Test.** `a_handlers_snapshot_is_never_behind_what_it_or_its_client_has_seen`.

**What was left.** Two requests to a route with no such header are no session, and the second could be up to 2 s behind the first. Now a copy answers [only if the request asks](../route-terms.md#the-choice-of-stale-reads).
A node could remember what it has shown to each address, but behind a proxy every reader of a busy object would then wait for its copy. A cookie would make each answer private to caches, and servers keep none.

**Cost.** A snapshot after a write waits for its copy, and one with the header goes to the owner. Not timed.
