# An import retired a hidden member that was in use

Found by a model that read the code of stored shapes.

**How it showed.** One cluster had retired a member of a tagged type with no `#[data]`. Its export was imported into a cluster whose rows held that member. After a rollback there,
the old build rewrote such a row without it.

**Cause.** `ShapeRecord::import` takes over the export's retirements, except for the paths that a build here has shown. No shape shows a hidden member.

**Fix.** The record cannot tell: a cluster that uses the member and one that never had it have the same record. But only objects can hold it. So the command lists the cluster's objects, if the file
brings a retirement inside a type that hides its members here. If the class has any, it leaves that retirement out and says so. For a member of an argument or an effect, any object counts.
`--retire` still retires it.

**Rejected.** Leaving all such retirements out would make the rows of a plain restore wait. Refusing the import would leave no way on for a cluster that does use the member.

**What stays.** The listing and the change of the record are two steps. If the very first object of the class is written with the member between them, it is not guarded until its like is written again.

**Cost.** In a cluster that has objects of the class and a build without the member, imported values with it wait for `roost retire`. The listing was not measured.

**Tests.** `an_import_retires_a_hidden_member_only_where_no_object_can_hold_it` on real processes, and `an_import_retires_no_hidden_member_that_is_in_use`, which now takes the command's step too.
