# The runbook's steps for set-aside data did not work

Covers `storage/put-back-refused`. Found by the model tester of storage.

**How it showed.** Three disks failed their syncs, and the operator put `log` and `store` back as the runbook says. All three nodes set the good data aside again.

**Cause.** Two files that the runbook never names. On a new disk `format` was missing, which counted as damage. On a mended one, `condemned` had been written about the
empty data that ran in between, and condemned whatever came next.

**Fix.** A missing `format` is no damage: the labels travel with the data and say which format made them. `condemned` names the data that it is about, and is
dropped if other data is there. A disk that took only the file's name still condemns anything, which errs on the safe side, so the runbook also says to delete it.

**Also considered.** Setting `format` aside with the data does not help an operator who copies the two folders that the runbook names. A mark inside `log/` would come back with the data.

**Test.** `data_that_is_put_back_opens_on_a_new_disk_and_on_one_that_failed_again`. `a_disk_that_lacks_a_file_is_set_aside` no longer removes `format`, since that
expectation was the bug. It removes each label and the highest segment in its place.

**Cost.** None.
