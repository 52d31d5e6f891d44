# A return to an abandoned file leaves out all that its first run brought

**Open.** A model tester found it, on real processes of a build of 0.6.0. 0.5.0 has it too.

**How to show it.** Import a file of ten objects that leaves a pinned one out. Delete the nine, and import another file with `--abandon-unfinished`. Go back to the first in the same way. The import and `resume` exit 0, and the tenant has one object.

**Cause.** The receipts of the abandoned file outlast the deletes, and count as objects that are in.
