# An id that was confined before its first write was not born where it should be

**Still open.** Found by a model tester, on real nodes. It costs only latency, until demand moves the object.

**How it showed.** Of 20 such ids, 16 stayed at their registrars' sites in spite of `Roost-Birth-Site`.

**Cause.** Every order marks its object as placed, even one that names no site.

**No fix was tried.** That mark is also all that keeps a newborn from leaving for a birth site outside its confinement, so each path of a birth would need a check of its own first.

**Test.** `known_bug_an_id_that_was_confined_first_is_born_at_its_callers_site`.
