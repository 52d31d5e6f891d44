# New checks of spans and keys refused rollbacks

Found by the model tester of the fixes to deploys.

**How it showed.** Before `finish-upgrade`, a faulty trial with a longer `expireAfter` could not be ended. A trial in which 0.3.0 had let a key gain a word could be neither promoted nor ended. All of that works on 0.3.0.

**Cause.** The checks of [spans](shorter-expiry-deletes-unwritten.md) and of [keys](enum-table-key-change-admitted.md) took each deploy for a new release.

**Fix.** Neither refuses a release that runs, or a rollback to an earlier one.

**The span.** Before `finish-upgrade` a deploy cannot carry the span that it cuts short, so an object with no write under that span went back to its last write's, and could expire early.

| Option | Verdict |
|---|---|
| Work the spans out from the ledger at `finish-upgrade` | Objects may have expired by then, and the releases' files may be gone |
| Add a member that 0.3.0 ignores | Its nodes would pass the configuration on without it |
| **Note the span among the retired paths, by an import just before the deploy** | Built. By reading, 0.3.0 keeps and exports such a path, and does nothing with it |

On five real nodes that had come from 0.3.0, the object expired without the fix and stayed with it. They then went back to 0.3.0, were healthy, and took a deploy.
An owner that still runs 0.3.0 does not heed the note.

**Lost words stay.** A range that meets a row under a word that its release lacks fails, until a release has the word again. To skip the row would give wrong counts, and to pass the word on would hand the code a value that its type rules out.

Refusing these rollbacks left a faulty release in service, and pointed to a step that cannot be undone.

**Tests.** `a_longer_span_can_be_rolled_back_before_the_upgrade_is_finished` and `an_admitted_trial_with_other_words_in_a_key_can_be_promoted_and_rolled_back`. `a_rollback_before_the_upgrade_is_finished_leaves_an_object_its_longer_span` has the span, and `known_bug_a_range_reads_a_row_whose_key_has_a_word_that_the_release_lacks` the words.
