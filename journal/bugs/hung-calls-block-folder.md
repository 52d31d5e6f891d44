# Sixteen calls that never returned blocked a folder store until a restart

A model found it by reading the fix for [a hung store](hung-store-stops-other-stores.md).

**Cause.** A call kept its turn for as long as its thread ran, even once a new mount had replaced the dead one.

**Fix.** A call is given up after 10 minutes, and frees its turn. A fixed time would leak 2,300 threads a day on a mount that stays hung, so it doubles with each sixteen that are out.

**Test.** `calls_that_never_return_do_not_block_their_folder_for_good`.
