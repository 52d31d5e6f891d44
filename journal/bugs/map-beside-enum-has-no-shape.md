# The values of a map beside an enum had no shape

Found by a model tester of apps, in four runs of four on real processes.

**How it showed.** A row had a flattened enum and a flattened map of tickets. After a rollback, a rewrite erased the tickets' new member, and a renaming was admitted. So it was with a tagged variant that wraps a map, and a flattened untagged enum with one.

**Cause.** The schema's reader noted the first kind of map without reading its values' type, and dropped the others.

**Fix.** All three are now the member `*` of their struct, so their values have facts like any others. The struct's own facts still only say that it hides members, for [the same reason as before](rollback-erases-flattened-map.md).

**Cost.** An app with such a type counts as a new build when it is first compiled with this SDK. Members that only builds of 0.3.0 had there are in no record.

**Test.** `the_values_of_a_map_that_shares_its_object_with_a_variant_are_guarded`.
