# Waiting work lost an argument whose retirement had ended

Found by the model tester of the fixes to deploys.

**How it showed.** An argument was retired and deployed again. After a later rollback, a timer that had been set with `refund: 50` ran without it.

**Cause.** [Work had just begun to heed](unset-argument-strands-work.md) the record's `retired` set. But 0.3.0 never takes an argument out of that set, and an import adds those of its file.

**Fix.** The arguments that work may run without have a set of their own. Only `roost retire` adds to it, from wire version 7 on, and each build that has the argument removes it.

**Not done.** Clearing the old set at `finish-upgrade` would have left the time before it, and imports, to be mended apart.

**Cost.** After the upgrade or a restore, such work is kept until the argument is retired again.

**Test.** `an_argument_that_came_back_is_waited_for_after_an_upgrade_and_after_an_import`.
