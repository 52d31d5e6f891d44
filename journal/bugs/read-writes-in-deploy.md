# During a deploy, a read committed, and a keyed call applied twice

Found on real processes by a model tester of apps. 0.3.0 has it too.

- **How it showed.** A deploy made a read-only method a write. Over eight such deploys, 78 of 9,055 reads of new objects committed. In a rolling deploy, a keyed call that an old gateway sent as a read applied again at a new one.
- **Cause.** An owner dropped a read's changes, unless the object was empty or had an older schema, since a read must then be able to migrate it. That path took the method's own changes too, and a read records no key.
- **Fix.** Before any read the owner looks the method up, and answers `old_build` if it writes. At first only that path did. By reasoning, a repeated write that changed nothing the second time, as when it is refused, would then still have answered with no look at its key.
- **Cost.** One lookup for each read at its owner, which was not measured.
- **Test.** The stories `a_read_writes_nothing_whether_or_not_its_object_has_data` and, for the older schema, `a_read_of_a_method_that_writes_in_the_owners_build_waits_and_changes_nothing`.
