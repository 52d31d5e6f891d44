# `resume` skipped `afterRestore` if the release that ran was not deployed

A model tester found it, on real processes.

**How it showed.** After files of one class, or a file from the middle of a trial, the tenant opened with no hook and no doubt. Buyers paid twice.

**Cause.** `resume` asked only the live release for hooks and effects, and passed over a tenant with none.

**Fix.** The file [notes both releases](../whole-or-shut.md). `resume` raises `no-release`, or `repeats` until something other than the file's live release is deployed.

**Cost.** The doubt comes for a trial with no effects too.

**Test.** `a_tenant_opens_only_with_the_release_that_ran_and_once_no_earlier_hook_is_at_work`.
