# A delete of a half-imported object dropped its work, and the next run succeeded without it

Found by a second model tester of the operator's tools, and reported as `delete-during-import-drops-order`.

**How it showed.** An import broke off, and a half-imported checkout was deleted. The next run counted it as restored and exited 0. Its card was charged, with no sale and no refund.

**Cause.** The delete dropped the imported rows, and left the file's receipt.

**Fix.** That of [import-no-place](import-no-place.md): only a last page proves a restore, so the next run restores the object with its work. The delete counts as made before the import, as for any id in use.
Refusing the delete would leave no way to free an id whose file is lost.

**Test.** `an_object_that_was_deleted_during_its_import_is_restored_by_the_next_run`.

**Cost.** None.
