# A later place of `roost each` outlasted a restore

A model tester found it, on real processes.

**How it showed.** `roost each` said that it had been done, and no restored object had had its call.

**Cause.** An import set the file's places, and cleared no other.

**Fix.** Before it begins, it takes each run over an empty class that it may fill back to the start. A stamp in each place was the other option, but 0.5.0 would drop that, and calls would be repeated.

**Cost.** Only a cut lists the places, so an import's first run makes writes wait as an export does.

**Test.** `an_abandoned_file_leaves_no_object_and_no_place_and_cannot_come_back`.
