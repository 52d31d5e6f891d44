# After an upgrade, 0.3.0's command dropped part of the configuration

Found by a model tester of the operator's tools.

**How it showed.** A longer `expireAfter` had been rolled back in a cluster whose upgrade was finished. A machine then ran `roost join` with the binary of 0.3.0, and all 20 objects that moved to it were deleted.
So were all 20 in an export that 0.3.0 took. Every command exited with 0.

**Cause.** 0.3.0 checks the configuration's format only as it loads a node's folder. From a node or a backup store it parsed what it knew, passed over [the past spans](shorter-expiry-deletes-unwritten.md), and wrote the rest.
The count of changes was right, so no peer mended the new node. This release would have done the same to the next.

**Fix.** The format is checked wherever a configuration is parsed (`config/format.rs`). For 0.3.0's sake, format 5 is spelled as a text outside a node's folder. 0.3.0 fails on that and quotes it, and the text says which command to use.
An export of a finished cluster has format 5, so 0.3.0 does not import it without its spans either.

**Options.**

| | Why not |
|---|---|
| Refuse 0.3.0 only once there are spans | It would pass over each other new member too, and would begin to fail on the day of some rollback |
| Have a new node fetch its configuration again | It mends `join`, but not exports or the news that a command spreads |
| Have nodes refuse requests that name no release | `export --from` asks no node |
| Spare deployers | Their command decides, from the record of shapes as it read it, whether a deploy needs a description |

**Cost.** After `finish-upgrade`, each command of 0.3.0 that reads the configuration fails, and its `join` spends the token first. Saving the configuration copies it once more.

**Tests.** `no_command_reads_the_configuration_of_a_finished_upgrade_past_its_release`, and with the real binary, `the_last_release_works_beside_this_one_and_can_return_until_the_upgrade_is_finished`.
