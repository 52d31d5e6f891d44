# An old build acknowledged a value and dropped its new member

Report: `tenant/old-build-drops-member-of-argument`. Found by the model tester of tenants' code.

## How it showed

In a rolling deploy a ticket with `paid_cents` reached an old owner in a call, a message and a timer. Each was stored without it.

## Cause

The guard looked only at rows that the turn had read. `deny_unknown_fields` covered the names of arguments, and nothing inside them.

## Fix

Arguments, outcomes, effects, and the bodies and results that edge handlers read are searched too. See [the rule that replaced the
merge](../members-that-a-build-lacks.md).

## Tests

`an_old_build_takes_no_argument_or_body_that_has_a_member_it_lacks` and `an_old_edge_handler_does_not_write_on_what_a_newer_build_has_returned` in
`lacking_members.rs`, and `rollbacks.rs`. On real processes, `upgrade/box_office.rs`.

## What was tried or weighed

Denying unknown members at every depth would refuse clients that send a member of no build, which works today. So for a client only the names on
record count.

Failing an edge handler as soon as a result has such a member would turn every read into an error after a rollback. Only its later writes are refused.

## Cost

Such calls get 503 from an old build. Until `finish-upgrade`, a client's member is guarded only if some row's type has it too. Work that has an object
in an argument is read and written once more, which was not measured.
