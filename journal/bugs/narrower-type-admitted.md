# A build whose type takes fewer values was admitted

**Partly open.** Found by a model tester of apps, who tried 3,844 pairs of types in a `World`.

**How it showed.** `String` became `char` or `IpAddr`, or `u32` became `NonZeroU32`. The build started, and a call that read a row which no longer fitted got 500. Nothing was lost, and a rollback mended it.

**Cause.** A shape had a value's JSON type and its width, and none of its other limits.

**Fix.** Those limits are among a build's [restrictions](skip-serializing-erases-member.md): not zero, one character, and a text's `format`. A change in either direction needs a higher schema, as one of width does.
Other ranges and lengths are left out, since they come from attributes that serde does not enforce.

**What stays.** A type whose schema shows no limit: `SocketAddr`, one with `try_from`, or a newtype that is a map's key. So it is with a new member whose name an entry of a flattened map has used for another type.
Only the type's code knows what it refuses. To tell at a deploy, a node would have to read every row, and the older build could write another just after that.

[`Value` in place of `Json`](value-rounds-stored-json.md) has its own entry.

**Cost.** A record of 0.3.0 has no limits. If such a type is in a field that the build at `finish-upgrade` lacks, the build that brings the field back needs a higher schema.

**Tests.** `narrower_types` in the SDK, and `known_bug_a_build_that_takes_fewer_values_than_its_schema_shows_is_refused`.
