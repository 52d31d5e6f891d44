# A deploy could change the words of a table's key

Found by the model tester of releases.

**How it showed.** A word of a `t.enum` key was renamed, or added and rolled back. Every range that met a row under the lost word then answered 500.

**Cause.** The record had only a key's layout, which is the same for an enum and for any text.

**Fix.** Each text part of a key has a fact, of kinds that 0.3.0 can already store and compare. At one schema the words must be the same.

**A wrong guess.** The report proposed to treat them as a value's, which a higher schema may change freely. But a migration reads with the new type, so it could neither read nor remove the rows of a lost word. A rise may only add words.

The record has no such facts of a release that 0.3.0 deployed. So the node that records a deploy also compares it with the releases that run.

**Test.** `release-pairs.test.ts` takes 72 pairs of keys, with and without a rise. It failed before the fix.
