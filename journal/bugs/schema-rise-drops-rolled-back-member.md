# A higher schema ended the protection of a rolled-back member

Seen once by the model tester of releases.

**How it showed.** `note` was added and rolled back, so rows with a note took no writes. A later release raised the schema for another reason, and its next write erased the notes, with no `roost retire`.

**Cause.** The record of a class's members starts afresh at each schema, on the ground that the migration decides. But its author may never have heard of the member.

**Fix.** A build that raises a schema is refused while it lacks an optional member that nobody has retired. The manual already asked for `roost retire` before such a removal.
The rule holds for Rust builds, releases and a `World`. It is checked as a change is proposed, since nodes must still apply what 0.3.0 has recorded.

**Not done.** Carrying the member's protection across the rise would need a new form of the record, and the migration of each object with a note would wait, which stops even its reads.

**Cost.** A migration that drops or renames an optional member on purpose now needs `roost retire` first, or an alias. The record cannot tell that from a rollback.

**Test.** "a higher schema does not end the protection of a member that was rolled back", which fails on 0.3.0.
