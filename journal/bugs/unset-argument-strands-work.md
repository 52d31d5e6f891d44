# An optional argument that nobody passed stranded timers and messages

Found by the model tester of releases.

**How it showed.** A release added an optional `note` to internal methods. In its trial and after its rollback, its messages and timers stuck with "unknown argument". Nothing listed the argument, and retiring it did not help.

**Cause.** An absent argument is stored as null. Methods of both languages refuse any unknown argument, and never looked at what was retired.

**Fix.** Work that a method refuses is run again without the unknown arguments that are null or retired. A release that has the argument [ends its retirement](stale-retirement-drops-argument.md).

A deploy, a trial, a rollback and `roost status` list the arguments, internal methods and effects that a release lacks. That includes `onLeave` and `~presence`, whose removal gave no warning.
The list does not make a cluster unhealthy, since there may be no such work.

**Not done.** Leaving nulls out of stored calls would not help the work that is stored already.

**Arguments of any JSON** have no facts, so at first the record lacked those of internal methods: they were not listed, and retiring one freed no work. A release now names them apart, once the upgrade is finished.
A fact for each would have been simpler, but would make a release that 0.3.0 took in count as another build. `an_internal_argument_of_any_json_is_listed_unless_it_is_retired_and_still_gone` shows it. For Rust builds nothing new is listed.

**Tests.** `release-pairs.test.ts` takes 42 pairs of releases with timers, effects and callbacks, in both directions. `a_trial_and_its_rollback_name_the_arguments_effects_and_hooks_that_work_may_wait_for` has the lists. Both failed before the fix.
