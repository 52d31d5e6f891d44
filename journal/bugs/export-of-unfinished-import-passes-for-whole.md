# An export in the middle of an import passed for whole

A model tester found it, on real processes.

**How it showed.** An import was killed, and the cluster exported. That file was imported and resumed with no doubt, and had 5,316 of 6,000 objects.

**Cause.** An export looked only for objects with a first page and no last. A small one with no work comes in one page.

**Fix.** An export raises `unfinished-import` for a tenant that [was not whole](../whole-or-shut.md) at some time around its cut. If that is accepted, the file says so, and `resume` raises it again.

**Cost.** A backup's cut from the seconds after an import has the doubt too.

**Test.** `an_export_in_the_middle_of_an_import_does_not_pass_for_whole`.
