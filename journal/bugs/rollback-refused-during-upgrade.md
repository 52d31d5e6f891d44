# New checks of spans and keys refused rollbacks

Found by the model tester of the fixes to deploys.

**How it showed.** Before `finish-upgrade`, a faulty trial with a longer `expireAfter` could not be ended. A trial in which 0.3.0 had let a key gain a word could be neither promoted nor ended. All of that works on 0.3.0.

**Cause.** The checks of [spans](shorter-expiry-deletes-unwritten.md) and of [keys](enum-table-key-change-admitted.md) took each deploy for a new release.

**Fix.** Neither refuses a release that runs, or a rollback to an earlier one.

**What remains.** Those rollbacks do what they do on 0.3.0. Before `finish-upgrade` the longer span cannot be recorded, so an object with no write under it goes back to the span of its last write. A range that meets a row under a lost word fails until a release has the word again.

Refusing instead left a faulty release in service, and pointed to a step that cannot be undone.

**Tests.** `a_longer_span_can_be_rolled_back_before_the_upgrade_is_finished` and `an_admitted_trial_with_other_words_in_a_key_can_be_promoted_and_rolled_back`. `known_bug_a_span_that_is_rolled_back_during_the_upgrade_is_recorded` shows the remainder.
