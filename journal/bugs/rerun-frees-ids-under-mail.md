# A rerun of a killed import delivered its waiting messages to empty objects

Found by a third model tester of the operator's tools. It came with [holding work back](live-import-refunds-sold-order.md).

**How it showed.** An import was killed while it started work, so some messages waited for receivers that were still claimed. The next run left something out, because a node was down before
`finish-upgrade`, or a client had rewritten one id. It freed the ids of all that it held back. 650 of 3,000 receivers took their messages with no data, and no later run could restore them.

**Cause.** Freeing an id assumed that none of the file's work had started.

**Fix.** If a run finds that an object with work is in already, or cannot tell, what it holds back stays claimed. The exception is when the ledger shows that the last run of the file ended, which it now records only if
no id was left claimed. Without that exception, a second `--start` in a live cluster would leave ids answering 503.

**Rejected.** Refusing to free only an id that has mail misses the mail that is still to come. Starting everything once any work has started would be wrong after a killed run with `--start`.

**Cost.** Before `finish-upgrade` the ledger shows nothing. There, a rerun after `--start`, or an import beside a live object with work while a node may run d031bd6, leaves the held-back ids unavailable, and exports failing,
until they are restored or deleted. [A later fix](first-import-leaves-ids-claimed.md) removed most of that.

**Tests.** `cluster/import_reruns.rs`. They check that the id stays claimed. The tester's script checks the messages.
