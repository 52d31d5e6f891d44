# Shapes by schema alone

## The problem

A stored Rust type needed only serde's traits, so the SDK guessed. It probed `Deserialize` with made-up values for a shape. Where that showed nothing, it wrote each value again, matched the two by likeness, and changed
members one by one to see which were read. Where it could not see a retired member come back, each writer stopped to record that in the ledger. Model testers kept finding losses and stalls in these, and TypeScript types needed none of it.

A first look said that requiring a schema would delete little, since the guessing also guarded three things that remain: rows that such types once wrote, all waiting work, and writes of untagged enums.

## What replaced it

Stored types, arguments and effects need a schema, or `Opaque`. One walk (`strays.rs`) follows the schema through a value and lists the members that it does not read. It serves all three cases.

| Option | |
|---|---|
| Walk the `Shape` | It does not say which type recurs, and trying each ancestor is exponential |
| Count a member that some variant lacks | Sound work of `Paid { cents }` beside `Free {}` would wait for ever |
| Count one that every variant lacks | A value that reads as an earlier, smaller variant would lose members |
| **Walk the JSON schema, and pick the variant as serde does** | Chosen |

Three small things are not the schema's, and none of them can clear a member by mistake.

- A value that the type writes back whole is not walked. Otherwise a `serialize_with`, which schemas do not show, would hold up work that 0.2.0 ran.
- An edge handler's body is not stored, so it still needs no schema. While a build lacks a member, a namesake in a body is passed only if spoiling it makes the body unreadable.
- schemars gives all integer keys one pattern, so their width is read from the type's name. That can only refuse a build.

A retired name that another variant has is now noted when that build is deployed, and not when it writes. So the path from a turn to the ledger is gone, in the node too. The notes of 0.2.0 are still heeded.

## What the last release forced

Nodes of 0.2.0 apply each recorded build by their own rules, so no rule for admitting a build could change. Only the facts that a build states could.

A record that 0.2.0 itself wrote for types with no schema (`released_types.rs`) showed something that we had not expected. The probe called a member optional whenever a made-up value of its sibling was refused.
So adding `#[data]` to such a struct is refused as making members required. We could have had a build state what the record expects, but a guess would then live on in every later description. The manual gives the step.

## What was lost and gained

Inside `Opaque` nothing is guarded, where a type with no schema was. A type that derives `JsonSchema` without `#[data]` no longer shows its aliases or its members' key widths.
Three tests of known bugs now pass, and the limit of 256 aliases in a value is gone. `rollbacks.rs` passed with no change to its seeds or checks.

The files on bugs of the deleted code went with it. Commit 5ec8f009 is the last that has both.
