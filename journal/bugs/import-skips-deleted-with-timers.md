# A deleted object with many timers could not be restored in place

Found by a model tester of the operator's tools, and reported as `import-skips-deleted-with-timers`.

**How it showed.** An object with 200 timers was exported, deleted by mistake and imported again. The import exited 0, and the object stayed empty. With 100 timers it came back. Once
[the import failed](k6-import-skips.md) for an id in use this was no longer silent, but its advice, to delete the object, did not help.

**Cause.** A delete removes 128 timers' tasks, and leaves the rest until they are due. `is_in_use` took those for a live object.

**Fix.** An import first drops the cancelled timers at the front of an empty object's queue, 1,024 for each try. A deleted object with a live message or effect is still in use, since that work was acknowledged, and the
error now says so. Clearing the whole queue when nothing else shows work would be quicker, but would silently lose any kind of task that is added later.

**Tests.** `an_object_that_was_deleted_by_mistake_is_restored`, and `an_import_drops_no_message_that_a_deleted_object_has_yet_to_send` for the other side.

**Cost.** An object with hundreds of thousands of cancelled timers may need more than one run. Not measured.
