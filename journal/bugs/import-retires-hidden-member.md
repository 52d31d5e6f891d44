# An import retires a hidden member that is in use

**Open.** Found by a model that read the code of stored shapes.

**How it shows.** One cluster has retired a member of a tagged type with no `#[data]`. Its export is imported into a cluster whose rows hold that member. After a rollback there,
the old build rewrites such a row without it. Shown on the record of shapes, and not on real nodes.

**Cause.** `ShapeRecord::import` takes over the export's retirements, except for the paths that a build here has shown. No shape shows a hidden member.

**A fix.** The record does not know which hidden members are in use. It cannot just drop such retirements, since the imported rows need them, and `roost retire` sends its own the same way.

**Test.** `known_bug_an_import_retires_no_hidden_member_that_is_in_use`.
