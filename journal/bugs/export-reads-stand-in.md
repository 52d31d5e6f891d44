# An export lacked acknowledged data and exited 0

Covers `operator/export-reads-stand-in`, and the lead about other readers of a member's rows. Found by the model tester of the operator's tools.

**How it showed.** A stand-in was in place when the cut was made, and the shard's leader died before it was read. The file lacked 42 to 95
of 200 objects, and restored halls sold sold seats again. Its checksum was sound, since the checksum covers only what was read.

**Cause.** An entry that pins a cut is applied by every member, and a stand-in applies entries too. It pinned the few rows that it had.
Only the end of a copy dropped pins. The command turns to any member when one fails, and nothing in an answer says how much it lacks.

**Fix.** A member that is not whole pins nothing (`PersistentState::apply_through`). A member stops being whole only by a reset, which drops its
pins. So a pin is a whole view by construction, and no reader has to ask.

A node of d031bd6 still gives such a view, and may run until `finish-upgrade`. Until then the command reads a shard only from a node that leads it
just before and just after each read. To fool that, a leader would have to lose its rows, stand in, be filled and be elected again within one read.

| Also considered | Why not |
|---|---|
| Ask `is_whole` when the cut is read | It is right only because the end of a copy happens to drop pins. Two rules would have to agree. |
| Mark each answer as from a whole member, and refuse those with no mark | The new command could then not export a cluster that is still mostly on the last release, which is when an export is most wanted. |
| Compare the file with the registrars' directories | A stand-in lacks directory rows too, and half an object passes. |

**Elsewhere.** Every other reader of committed rows was read again. Snapshot reads, hints and pages of residents go through `Shards::applied` or
`readable`, which need a whole and confirmed member. `list`, `failed`, orders and snapshot feeds need the leader. None had the mistake.

**Test.** `a_stand_in_keeps_no_cut_so_an_export_reads_only_whole_members`, which failed before the fix. The script went from 72 missing to none.

**Cost.** Before `finish-upgrade`, each read of up to 1 MiB takes two more small calls, and an export fails if a shard's new leader has restarted since the cut.
Not timed. After it, none.
