# Not all freed space came back

Covers K42, which a model found by reading the history.

**How it showed.** Up to 4 MiB stayed dead for good, where 1 MiB had. Rewriting more than some hundreds of MiB takes over the minute.

**Cause.** ed9ad05 stopped sweeping small amounts, to save CPU, and tripled its test's allowance. 077bf33 added the exception for large rewrites to the manual.

**Fix.** The threshold and the allowance are as they were. We had planned to sweep the remainder only on a quiet node, but [the one measurement](../giving-space-back.md) of ed9ad05 had shown no gain to keep.

**What cannot be fixed.** A rewrite goes at the disk's speed, so no time holds for every size. The manual says so.

**Tests.** `the_space_of_a_few_overwritten_rows_comes_back`, which was expected to fail, and the store's tests of space with their first allowance.
