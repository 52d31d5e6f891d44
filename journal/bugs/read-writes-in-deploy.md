# During a deploy, a read committed, and a keyed call applied twice

Found on real processes by a model tester of apps. 0.3.0 has it too.

- **How it showed.** A deploy made a read-only method a write. Over eight such deploys, 78 of 9,055 reads of new objects committed. In a rolling deploy, a keyed call that an old gateway sent as a read applied again at a new one.
- **Cause.** An owner drops a read's changes, unless the object is empty or has an older schema, since a read must then be able to migrate it. That path took the method's own changes too, and a read records no key.
- **Fix.** On that path the owner first looks the method up, and answers `old_build` if it writes.
- **Cost.** One lookup for a read of an empty object, which was not measured.
- **Test.** The story `a_read_writes_nothing_whether_or_not_its_object_has_data`. The older schema takes the same branch, and has no test.
