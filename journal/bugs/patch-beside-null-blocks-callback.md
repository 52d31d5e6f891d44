# A reply with a patch beside another `Some` of a null never arrived

Found by a model tester of [exact replies](../members-that-no-shape-shows.md), in that fix. On d031bd6 the callback ran.

**How it showed.** A reply had the usual double-option patch at `Some(None)`, and an `Option<Value>` at `Some(Null)`. Its callback was kept as `unsupported`.

**Cause.** The patch puts its own `Some` back. The reader took either all marks or none, so the patch got one too many.

**The fix.** It reads the text plainly first, sees where the type puts a `Some` back by itself, and takes only the other marks. At first that replaced the plain count of marks, and a second tester showed patches in a `HashSet`, or under an alias, failing where they had arrived (`patches-in-set-block-callback`). The count is back, and comes first.
A set that has both kinds may still fail.

**Test.** `a_patch_arrives_beside_another_some_of_a_null`.
