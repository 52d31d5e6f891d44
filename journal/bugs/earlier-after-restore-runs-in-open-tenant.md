# An earlier run's `afterRestore` went on in the open tenant

A model tester found it, on real processes.

**How it showed.** `resume` was stopped while its hook's effect was failing, and run again. The first effect ran 13 s after the opening, and cancelled a new ticket.

**Cause.** Each run calls a new object, and nothing recorded the earlier ones.

**Fix.** Each run notes its objects in a bookmark, and opens the tenant only once the earlier ones have no timer, message or effect. To delete them would end no effect, and their callbacks would then fail. Work that a hook has passed to other objects is not followed.

**Cost.** A second run may wait a minute, and then raise `unfinished-hook`.

**Test.** `a_tenant_opens_only_with_the_release_that_ran_and_once_no_earlier_hook_is_at_work`.
