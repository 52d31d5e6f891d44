# A key of an abandoned import swallows a write

**Open.** Found in this round by a model tester of the operator's tools, and reported as `takeover-keeps-other-files-keys`.

**How it showed.** The newest backup was piped in and turned out to be cut short, so the one before it was imported, with exit 0. A client repeated a keyed `hold` that the old cluster had applied
between the two cuts. It got 200, nothing was applied, and another buyer's hold of that seat got 200 too. 2 of 2 runs.

**Cause.** `discard_import` drops what an unfinished import brought, "but for idempotency records, which do no harm". They answer for state that has just been dropped. A delete of such an object does the same.

**Considered, and not built.** Dropping all keys there would also drop those that the id had in the new cluster before the import, as after a write and a delete, and that write could then apply twice.
Imported keys need generations of their own, which the import's row lists. Refusing a second file while the first is unfinished would close it too.

**Test.** `known_bug_a_key_of_an_abandoned_import_swallows_no_write`.
