# `backup start` with a new main store sent confined data to another server

Found by a model tester of the fixes to the backup. 0.3.0 has it too.

**How it showed.** `start` named a new main store and London's old one, without `AWS_ENDPOINT_URL_LON1`. A bucket of the same name in the US was claimed, and got a value that was confined to London.

**Cause.** [The first guard](rerun-of-start-claims-another-place.md) looked only at the last plan with the same main store, and needed one of that plan's stores to hold the backup. So it also missed a store that was dropped and then named again.

**Fix.** An address of any earlier plan must still hold a backup. It had [one exception](rerun-begins-backup-in-empty-place.md).

**Cost.** A store that was dropped and then removed needs a new address to return beside others.

**Test.** `an_earlier_store_that_is_now_empty_is_refused_beside_any_main_store`.
