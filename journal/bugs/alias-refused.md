# The advised alias was refused in a tagged enum

Found by a model tester of [the rule that replaced the merge](../members-that-a-build-lacks.md).

## How it showed

A member of an argument's tagged enum was renamed, with an alias for the old name. The node exited, and advised an alias.

## Cause

Aliases came only from the probe, which cannot see into tagged, untagged or flattened types. schemars leaves them out.

## Fix

`#[data]` reads the aliases and puts them in the schema from which details are made. Manifests and OpenAPI documents do not change.
A type that derives `JsonSchema` by hand still shows none there: retire the old name, and the alias then reads it.

## Tests

`an_alias_is_seen_inside_a_tagged_enum` in `member_paths.rs`.

## What was tried or weighed

Passing all of a member's aliases as one array did not compile: schemars parses its attributes without syn's full grammar.

## Cost

None in a turn.
