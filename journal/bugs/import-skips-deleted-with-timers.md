# A deleted object with many timers cannot be restored in place

**Open.** Found in this round by a model tester of the operator's tools, and reported as `import-skips-deleted-with-timers`.

**How it showed.** An object with 200 timers was exported, deleted by mistake and imported again. The import exited 0, and the object stayed empty. With 100 timers it came back.

**Cause.** A delete removes 128 timers' tasks, and leaves the rest until they are due. `is_in_use` takes those for a live object, as it does a deleted object's pending effect.

**So far.** Since [the import fails](k6-import-skips.md) for an id in use, this is no longer silent, and leaves no receipt. But its advice, to delete the object, does not help. A fresh cluster does.

**Test.** `known_bug_an_object_that_was_deleted_by_mistake_is_restored`.
