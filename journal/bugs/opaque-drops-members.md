# A build dropped a member inside `Opaque`

A model listed it from the manual, and a test then showed it.

**How it showed.** After a rollback, a rewrite of an `Opaque<Foreign>` succeeded, and the newer build's `note` was gone.

**Cause.** No shape shows what such a type reads, so no record had the member.

**Fix.** The search that serves untagged enums needs no shape: a member is ignored if it is not written again, and to spoil it changes nothing. It now runs inside opaque parts too, for rows that are read or overwritten. The turn waits until a build has the member, or it is retired.
To refuse the build would be better, but a type's members cannot be listed without a schema.

**What stays.** A flattened `Opaque` leaves no trace in its struct's shape, and to add one would change recorded shapes. It has a `known_bug_` test. A null does not count, since a type that skips nulls looks the same. A name that is retired or lacking anywhere in the field is excused. A type with its own serialization and no `schemars(with)` has a wrong shape and not a hidden one, and was not attempted.

**Cost.** Each such value is read and written once more whenever a turn reads, writes or overwrites it. That was not timed. Rows with a member that was dropped on purpose wait for `roost retire`, even in a migration.

**Tests.** The SDK's `opaque_members.rs`.
