# A restore lost `private_hosts`, and a paid order was cancelled

A model tester found it, on real processes.

**How it showed.** After a restore by the manual, a charge used up its attempts with no request. Its callback cancelled the order, though the bank had the money.

**Cause.** No export had any setting, and nothing listed what a tenant rests on.

**Fix.** An export notes each setting, key, secret and the backup, and `resume` fails until the new cluster has them, before any effect runs. See [the design](../whole-or-shut.md).

**Cost.** A script that restores must set those, or accept the doubts.

**Test.** `blocks_and_retired_arguments_come_back_and_resume_names_what_does_not`.
