# An old owner refused a new variant for good

Report: `tenant/new-variant-gets-final-422`. Found by the model tester of tenants' code.

## How it showed

In a deploy, a keyed call with a new variant reached an old owner. It got 422, and the same key still did once every node had the new build.

## Cause

Bad arguments became `old_build` only if the name of an argument was unknown.

## Fix

They also do while the build has a lower schema, lacks a member of the class, or has other facts for that method than the newest build. The rule moved
into the SDK, so the gateway, the owner and `World` share it. An edge handler's body is treated alike.

## Tests

`a_variant_that_only_a_newer_build_reads_is_retried_and_other_mistakes_are_final` in `waiting_work.rs`. On real processes,
`a_call_that_only_the_newer_build_reads_succeeds_under_its_key_after_the_deploy`.

## What was tried or weighed

Making every bad argument retryable while a node lacks anything would hide a misspelt name, and would miss a variant of a type that no row holds.

## Cost

On a node that is behind, a value that no build reads gets 503 in place of 422. A variant that raises no schema is known only after `finish-upgrade`.
