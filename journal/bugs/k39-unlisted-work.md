# Work that waits for a newer schema is not listed

**Open.** Covers K39, which the manual admitted. It had only been read, and the test is the first to show it.

**How it showed.** After a rollback, a timer on an object with a higher schema was a minute late, and the object's list of failed work was empty.

**Cause.** Such an object runs nothing, and only work whose try has failed is listed.

**A fix.** Not tried. An older build must not rewrite the object, so the list and the gauge would have to find such work without a record in it.

**Test.** `known_bug_work_that_waits_for_a_newer_schema_is_listed`. It holds if the older build only lacks the method.
