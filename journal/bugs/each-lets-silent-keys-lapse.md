# A long `roost each` let its silent objects' keys lapse

Found by a model tester, on real processes. Both bugs came with [named runs](each-cannot-tell-runs-apart.md).

| How it showed | Cause | Fix |
|---|---|---|
| Seven calls timed out early in a run of over ten minutes. Every repeat then failed with the doubt `repeats` | Only the next command asked silent objects again | They are asked again each minute, between batches. After five minutes of silence the command stops, and says how long the keys will last |
| A job whose arguments had the time billed twice under one `--run` | The arguments were part of the place's name | A named place goes by class, method and name. It keeps the call's fingerprint, and refuses another |

**Options.** To stop at the first silence, as 0.5.0 does, lets one object end a run of millions. To resume with the new arguments would give half of the objects one call and half another.

**Cost.** While an object is silent, the run waits up to 30 s for it in each minute and a half. One that never answers stops the run every five minutes.

**Tests.** `a_long_run_asks_its_silent_objects_again`, `a_run_stops_while_the_keys_of_its_silent_objects_are_good` and `a_named_run_is_neither_repeated_nor_taken_for_another`.
