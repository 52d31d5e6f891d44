# The build in service could not restore an export from before a retiring

Report: `retire-blocks-older-backup`. Found by the model tester of the operator's tools.

## How it showed

`counter.notes` was retired, and a build dropped it and added `tags`. A new cluster of that build refused an earlier export as a renaming, and advised
`roost retire`. That failed too, since no build of the new cluster had had the field.

## Cause

The retiring was on record only in the old cluster, and came after the export. `retire` takes only names that the cluster's record has.

## Fix

`roost import --retire NAME` retires the part in the file's own record before the two are compared, and the refusal says so. The refusal itself is right:
nothing in the file or the new cluster tells this from a renaming, so the operator must say.

## Tests

`a_field_that_only_the_file_has_is_retired_as_the_refusal_advises` in `upgrade/older_exports.rs`.

## What was weighed

Letting `roost retire` take any name would make the first advice work. A misspelt name would then succeed and do nothing, and the last release would refuse
that change.

## Cost

One more option. No format changes, so it works for exports of the last release and before `finish-upgrade`.
