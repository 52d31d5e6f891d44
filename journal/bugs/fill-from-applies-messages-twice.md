# `import --fill-from` applies messages twice, and names none

**Open.** A model tester found it, on real processes of 0.5.0.

**How to show it.** With a continuous backup, have 20 pairs of objects send payments from one metro to another. Cut the receivers' metro off in mid-flow, let it ship for some seconds, and then lose it. Follow the runbook: `export --from STORE --at latest`, `export --partial`, and `import --fill-from`. Some accounts are credited twice, with no `Check:` line and no failed work. It needs an acknowledgement in flight at the cut, and showed in 2 runs of 2. If the payments stop a second earlier, none is doubled.

**Cause,** by reading, and the files' rows agree. A message is marked as doubtful only if its receiver is in the partial export (`MissingShards::on_found`). `Filling` then takes the receiver from another cut, which may be after the delivery. Replies are mail too, so a callback may run twice.

**A fix to try.** Keep the marks of all mail to missing shards in the partial file, and apply them to each filled receiver.
