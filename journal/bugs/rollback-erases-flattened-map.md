# After a rollback, a write erased the entries of a flattened map

Found by a model tester of apps, in three runs of three on real processes.

**How it showed.** `roost status` listed the lacking member `notes.note.*`, yet a rewrite got 200 and dropped the entry.

**Cause.** Lacking members were looked for by name, and no entry is named `*`. Two forms had no record at all: a map beside a flattened enum, and a tagged variant that holds a `Value`.

**Fix.** A lacking map is known by the members beside it, and any other member of that struct counts as an entry. The two other forms are recorded as types that hide members, so a build without them holds up reads of such rows too. Retiring `*` frees all three.

To record those two as `*` would have let reads go on. But nodes of 0.3.0 would then have seemed to lack a member of their own program.

**A wrong guess.** The mark for a `Value` first looked for an empty schema. schemars runs a field's transform after it has added the tag, so it goes by the type's name.

**Cost.** An app with one of the two forms counts as a new build when it is first compiled with this SDK.

**A second pass** closed two ways in for a client's value, both found by a model's reading. A body that an edge handler read with no type was not searched for entries. And a client's argument was not searched for those of the two hidden forms.
Both now wait. After such a rollback, any unknown member of that struct counts as an entry.

**A third pass.** If only 0.3.0 ever ran the build with one of those forms, nothing records it. We had thought that a higher schema might rightly have dropped the member, but a reviewing model saw that none has at schema 1.
There, a write now waits if it meets any unknown member inside an enum that is flattened or has a tag, and `roost retire` takes such names.
For a type with such an enum, each read or overwrite of a row costs one more parse and write. That was not timed. A member that an earlier build only wrote there needs retiring too.

**Left.** Past schema 1, the same wait would stop the writes of right apps as they upgrade, if a migration has dropped a required member of a variant and left the rows. 0.5.0 [tells those members apart](../reads-that-could-be-written-back.md#entries-beside-a-variant).

**Tests.** `flattened_maps` in the SDK. Four failed without the fix, and the fifth is a control.
