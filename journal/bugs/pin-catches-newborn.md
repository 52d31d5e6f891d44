# A pin that followed a first write pinned the object at its registrar

Found by a model tester of [the wait before a birth](birth-at-dead-site.md), which caused it.

**How it showed.** A write with `Roost-Birth-Site`, and then an order to pin that named no site: 5 of 12 objects stayed at their registrar, 100 ms away.

**Cause.** The newborn was waiting for its birth site to answer, and the order took "here" to be the registrar.

**Fix.** Requests for such an object wait for it, for up to 0.7 s. A cluster test had shown the same cause for plain calls, and that fix came before the report. The tester's script holds with it.
If the birth site is silent for longer, the object is pinned where it is.

**Test.** `the_request_after_a_first_write_is_answered_in_the_birth_site`.
