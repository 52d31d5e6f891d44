# A key of an abandoned import swallowed a write

Found by a model tester of the operator's tools, and reported as `takeover-keeps-other-files-keys`.

**How it showed.** The newest backup was piped in and turned out to be cut short, so the one before it was imported, with exit 0. A client repeated a keyed `hold` that the old cluster had applied
between the two cuts. It got 200, nothing was applied, and another buyer's hold of that seat got 200 too. 2 of 2 runs.

**Cause.** `discard_import` dropped what an unfinished import brought, "but for idempotency records, which do no harm". They answered for state that had just been dropped.

**Fix.** An import's first page closes the generations of keys that the id has, so the file's keys go into new ones, which are dropped with the rest. A closed generation is one whose limit is zero, as that of legacy keys
already was, so no format changes. Three more holes of the kind turned up, and are closed. The keys of an unfinished import answered repeats, since keys are looked up before the object's state. A file's key overwrote the
id's own of that name, which was then lost with it. And it took a session back to an earlier write.

**Considered.** Dropping all keys would let a write that the new cluster had applied before the import apply twice. Listing the imported generations in the import's row needs a new format, and would wait for `finish-upgrade`.

**Tests.** `a_key_of_an_abandoned_import_swallows_no_write`, `a_key_of_an_unfinished_import_answers_nobody`, `the_keys_that_an_id_had_before_an_abandoned_import_still_refuse_repeats` and
`an_import_does_not_take_a_session_back_to_an_earlier_write`.

**What is left.** If an owner on d031bd6 began the import, nothing was closed. Dropping it then drops the keys of an earlier, deleted life of the id too.

**Cost.** None measured. A restored id that had keys has a generation more until they expire.
