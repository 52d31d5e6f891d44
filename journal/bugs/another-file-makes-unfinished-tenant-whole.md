# Another file makes a half-imported tenant count as whole

**Open.** A model tester found it, on real processes of a build of 0.6.0. 0.5.0 has the second form.

**How to show it.** Kill an import of two tenants with 6,000 objects, and open the first with `--accept unfinished-import`. Import a file of one class into the second. Its `resume` now exits 0, with 4,412 objects. An export from before it had objects, with `--abandon-unfinished`, does the same.

**Cause.** `imports_since_shutting` forgets an unfinished file for any later one that overlaps it, however little. The ledger has ended the first file, so `require_alone` passes. And `fresh::require` looks only at tenants that the new file has objects of.
