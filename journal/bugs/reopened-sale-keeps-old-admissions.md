# A sale that was opened again kept its old admissions

**Found by** a model tester of [the guarded hall](queue-skipper-holds-seats.md).

**How it showed.** A running sale's hall was deleted, and its queue 1.5 s later. In the new sale of that id, a buyer of the old queue held seats without joining.

**Cause.** The old queue sent the deleted hall its buyers again, and the hall could not tell one queue's list from the next's.

**Fix.** Each page names the time at which its roll began. A page of another roll starts the hall's list anew, and only rows of the present roll count. Any other time does so, not only a later one, since a restored queue has an earlier one.

**Option not taken.** To clear the list in `create` takes a turn as long as the list, and would lose the pages that come before the hall is made.

**Test.** `a_sale_that_is_deleted_and_opened_again_forgets_the_old_queues_admissions` failed before the fix.

**Cost.** Each row holds a time, and old rows stay until the hall is deleted. The old list counts until the new queue's first page arrives. None of it was measured.
