# A build whose type takes fewer values is admitted

**Open.** Found by a model tester of apps, who tried 3,844 pairs of types in a `World`.

**How it shows.** `String` becomes `char` or `IpAddr`, `u32` becomes `NonZeroU32`, or a newtype that is a map's key becomes narrower. The build starts, and a call that reads a row which no longer fits gets 500. Nothing is lost, and a rollback mends it.
So it is with a new member whose name an entry of a flattened map, or a `skip_deserializing` member, has already used for another type. If the new type takes that value, as a float does an integer, it may round it.

**Cause.** A shape has a value's JSON type and its width, and none of its other limits.

**To try.** New facts for those limits, sent only once wire 7 is in force. They change the digest by which a cluster knows a build, as the words of keys did. No fix has been tried.

**Test.** `known_bug_a_build_that_takes_fewer_values_of_the_same_json_type_is_refused`.
