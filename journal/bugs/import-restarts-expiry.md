# An import started an object's expiry anew

It was a lead, which a model tester of the operator's tools showed as `import-restarts-expiry`.

**How it showed.** An object with `expire_after` of 8 s was imported 12 s after its last write, and still read as live 4 s later.

**Cause.** An import raises the object's clock to the present, and expiry counted from that clock.

**Fix.** [The last write has a time of its own now](expiry-put-off-by-non-writes.md). An export of format 3 has its row, and an import counts from that. Without the row, as in older files, it counts from the exported
clock, which is never too early, and is late only by the refusals that followed the last write. Until `finish-upgrade` both the node and the command leave the row out, since d031bd6 would refuse the object, and either
may be that release.

**Considered.** Writing the last write's time in the record's `time` needs no new row, but the object's clock could then go back.

**Tests.** `an_import_does_not_start_an_objects_expiry_anew` and `a_restored_object_expires_an_hour_after_its_last_write_and_not_its_last_refusal`.

**Cost.** An old backup no longer brings back objects that have expired since. To get at them, import it into a build with a longer `expire_after`.
