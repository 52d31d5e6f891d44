# Only a store knew which ids had been erased

Models noted this as what two earlier fixes left open.

**How it showed.** A [live export](live-export-has-erased-answers.md) had an erased id's stored answers if the store was away, or after `backup stop`. And an id [came back](erased-object-returns-with-earlier-store.md) when the backup returned to an earlier store from a spare that was lost.

**Cause.** An erasure was a file in a store, and nothing else.

| Where else to keep it | Verdict |
|---|---|
| As a change of the configuration | No. Each would rewrite every `charter.json`, and add a whole charter to the store for good |
| As a row of the object | No. It goes when the object retires, so it would not help a store. It also needs a new operation on the wire |
| **In a list of the ledger's own** | Built. No node holds it in memory |

**Fix.** `erase` adds the file's name to that list, with a hash of the id that needs no backup key. A live export reads the list and the last store. A return to an earlier store writes the list's files there.

**What stays.** The list begins at `finish-upgrade`. A partial export that can reach neither the ledger nor the store warns, and has the answers until they expire.
Nothing in its reach tells an erased id from one that was only deleted. To refuse would lose the survivors' data, and to drop every deleted id's answers would let their repeats apply twice. The row in the table above would close this, and was not built.

**Cost.** About 150 bytes in the ledger for each erasure, for good, from which someone who guesses an id can confirm it. `erase` needs the ledger. A live export reads the list, a thousand to a request.

**Tests.** `a_live_export_lacks_an_erased_ids_answers_though_the_store_is_away_or_stopped`, `an_id_stays_erased_though_the_spare_store_is_lost`, and `known_bug_a_partial_export_lacks_erased_answers_without_the_ledger_and_the_store`.

**Since then.** What this left open is [closed](../doubts.md).
