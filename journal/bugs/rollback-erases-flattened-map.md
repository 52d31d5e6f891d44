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

**Left.** If only 0.3.0 ever ran the build with one of those forms, nothing records it. We weighed holding up every write that meets an unknown member beside an enum, and did not build it.
A higher schema may rightly have dropped that member, so it would stop right apps as they upgrade, and it would add a search to each read of a tagged enum. A `known_bug_` test shows the loss.

**Tests.** `flattened_maps` in the SDK. Four failed without the fix, and the fifth is a control.
