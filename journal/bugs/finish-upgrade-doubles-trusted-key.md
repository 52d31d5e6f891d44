# A trusted keyed write applied twice during `finish-upgrade`

Report: `fix-effects/finish-upgrade-doubles-trusted-key`. Found by a model tester of [the fix that scoped trusted keys](trusted-key-shared-by-users.md).

- **How it showed.** One node had a slow disk, and heard of the upgrade last. A write went through another gateway, and its repeat through that node. Both applied.
- **Cause.** The first was recorded under its asker's scope. The repeat came in the shared scope, which an owner declined only if its own map had the upgrade.
  The fix had thought of a late gateway, and not of a late owner.
- **Fix.** A scoped write also renews one record of its object, which says that such keys exist and lasts as long as they must. An owner that finds it declines a shared
  key as `unavailable`, whatever its map says. It is an ordinary key record, so it moves, expires and is exported with the rest.
- **Elsewhere.** Padded keys had the same gap: an owner that had heard stored the trimmed name, and a later one that had not looked only for the padded one. Every owner now looks for both.
- **Tests.** `nor_is_it_applied_by_owners_that_have_yet_to_hear` and `an_owner_that_has_yet_to_hear_finds_a_padded_key_under_its_trimmed_name`, in `roost-sim`'s `trusted_keys`.
- **Dropped.** Having a late owner decline scoped keys. The object can still pass from an owner that has heard to one that has not.
- **Cost.** A trusted keyed write reads and writes one more small row. That was not measured.

**Since 0.3.0** [wire version 4 is gone](../dropping-wire-4.md), and with it this state and the tests that needed it.
