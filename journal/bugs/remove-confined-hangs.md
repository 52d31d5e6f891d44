**Open.** `roost remove --site` never returns if an object is confined to five sites that include it.

Covers `operator/remove-confined-hangs`. Found by a model tester of the operator's tools.

**How it shows.** The command said "1 shards have yet to replace them" for ever, and `roost status` named no cause. The site stayed `leaving`, and was never fenced.

**Cause.** Repair finds no allowed site and keeps the member. `status` has no advice for that, and the command waits without limit.

**A fix.** Refuse before the site is retired, and name the object. A confinement can race with that check, so `status` must name it too.

**Test.** `known_bug_a_removal_ends_or_names_the_confined_object_that_holds_it_up`.
