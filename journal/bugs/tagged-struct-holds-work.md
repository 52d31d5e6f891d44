# The tag of a struct held up its own build's work

Found by a model tester of apps, in three runs of three on real processes.

**How it showed.** A timer whose argument was a `#[serde(tag)]` struct with a `HashSet` was kept for lacking the member `type`.

**Cause.** The set came back in another order, so the schema was searched for members that it lacks. A schema does not show a struct's tag.

**Fix.** A member that the type writes again is no stray, whatever its schema says. To compare sets without their order would have left any other change that leads to the search.

**Cost.** One more read and write, only of a value that seems to have a stray.

**Test.** `the_tag_of_a_struct_holds_no_work_up`.
