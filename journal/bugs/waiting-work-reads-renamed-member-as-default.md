# Waiting work read a renamed member as its default

Report: `edge-leads/waiting-work-reads-renamed-member-as-default`. Found by the model tester of the edge's leads.

## How it showed

After `cents` became `amount_cents`, a timer, a message, a callback and an effect each paid 0 of 4,500 cents. Nothing was listed as failed.

## Cause

A manifest had nothing of the types of arguments or effects, and no migration reaches waiting work.

## Fix

The details record every argument, outcome and effect, and a build that renames a member is refused whatever its schema. So is the import of such
work. Whatever the record says, work that holds a member which the build ignores is kept as `unsupported`. That covers work which the last release
stored or exported. See [the rule that replaced the merge](../members-that-a-build-lacks.md).

## Tests

The SDK's `waiting_work.rs`. On real processes, `a_waiting_effect_is_run_by_no_build_that_would_drop_or_misread_a_member`.

## What was tried or weighed

Holding arguments to the rule for rows would refuse a new variant or another type, with no schema to raise. Those fail loudly and the work is kept, so
only silent changes are refused.

Comparing work with the build's own shape needs no round trip. But a schema shows no alias, and a probe no member that is only written, so one build
could have stalled its own work.

## Cost

The refusal waits for `finish-upgrade`, since the last release cannot keep the details that it rests on. A program that has dropped a member which
waiting work still holds must now read it, or retire it.
