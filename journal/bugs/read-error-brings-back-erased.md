# One read error in a backup's folder brought an erased object back

Found by a model tester of the code's assumptions.

**How it showed.** One `statx` of an erasure's file failed with EIO. The export exited 0 with the erased data. The same error on a shard's last files made `--at latest` drop the last write.

**Cause.** `object_store` leaves out of a folder's listing any entry that it cannot examine. An erasure is only a name in a listing, and so is the end of a log.

**Fix.** Roost lists folders itself, and passes over only an entry that is not found. Anything that is not found counts as absent only if the store's identity is there at that moment.

**The same mistake elsewhere.** Any error of a dropped store passed for its removal. It is now a warning. It cannot be an error, since a store whose keys were revoked stays in the list for good, and a time that needs
its files fails anyway. `Path::exists` hid errors before a data folder was founded or set aside, before a backup's key was made, and before `roost dev` removed or founded a folder.

**Rejected.** Counting erasures in a sealed file would also catch one that is deleted. It needs a lock between commands, and a new format.

**Cost.** About 200 lines of our own in place of the library's.

**Tests.** `no_reader_opens_while_an_erasure_cannot_be_examined`, `a_dropped_store_is_passed_over_in_silence_only_once_it_has_been_removed` and `a_folder_whose_data_cannot_be_examined_is_not_taken_for_an_empty_one`.
