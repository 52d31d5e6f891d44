# An import of a pinned object lifted the confinement that its id had

Found by a second model tester of the operator's tools, and reported as `import-lifts-confinement`.

**How it showed.** An id was confined to Europe in the fresh cluster. The file had it pinned to New York. The import exited 0, and the value was on five American disks.

**Cause.** The import's order always named a pin and a confinement, and an empty one lifts.

**Fix.** It names only what the file has. A claim is placed within both confinements, and a pin that the id has stays. If there is no such place the object is named and left out. My first version of that refusal erased the
object, which would have lifted the confinement again, so it now drops only the claim.

**Test.** `an_import_lifts_no_confinement_that_the_id_has`.

**Cost.** None.
