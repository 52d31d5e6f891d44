# A build that may leave out a required member was admitted

Report: `tenant/member-made-skippable-admitted`. Found by the model tester of tenants' code.

## How it showed

Build 2 added `skip_serializing_if` to a required member and rewrote a row. Under build 1 every call of the object was a final 500.

## Cause

Shapes came only from the schema for reading, which does not show what a build leaves out.

## Fix

The details also use the schema for writing. One build may not omit what any other of that schema requires. With no schema, any member that can be
left out is taken to be.

## Tests

`a_build_may_not_leave_out_a_member_that_another_requires` in `shape_details.rs`.

## What was tried or weighed

Refusing every change from required to optional needs no second schema. It would refuse a plain `#[serde(default)]`, which is harmless.

## Cost

The refusal waits for `finish-upgrade`, since the last release cannot keep the details that it rests on. A type with no schema needs a higher `schema`
to give a required member a default.
