# Another service's token read and deleted carts

Covers K34 and `clients/K34-token-without-audience`. The manual warned of it, and the model tester of clients showed it on real processes.

**How it showed.** A tenant added its login key in the default way. A token that this key had signed for a mail service read a cart, and one whose own `role` claim said "server" deleted it.

**Cause.** `aud` was checked only if the token had one, so that tokens of the first release went on working ([keys-and-tokens](../keys-and-tokens.md)). Without it, two services' tokens are the same.

**Fix.** `key add` gives a key the audience `roost` unless another is named, which nodes of d031bd6 enforce too. Once the upgrade is finished, a tenant's key with no audience requires `roost`
as well. That would shut out live tokens, so `finish-upgrade` names such keys and refuses until it is given `--tokens-have-audience`.

**Also considered.** Having the operator remove each key and add it again leaves a gap in which good tokens get a final 401. Changing a key in place needs a new kind of change,
which cannot be used before the upgrade that it is a condition of.

The first fix made that check in the command. A model tester of the fix ran d031bd6's `finish-upgrade` against upgraded nodes, which passed it by and shut users out for good
(`old-cli-finishes-upgrade`). The node now makes it.

**Tests.** `a_token_that_is_meant_for_another_service_is_refused`, whose two cases with no `aud` were the bug and now expect a refusal;
`a_tenants_key_from_the_last_release_needs_no_audience_until_the_upgrade_is_finished`; and the refusal in both tests of `upgrade::earlier_releases`.

**Cost.** A tenant whose tokens have no `aud` must add it before the upgrade can be finished.

**Since 0.3.0** `roost upgrade-folder` names such keys, and `the_operator_hears_first_what_will_expire_and_which_tokens_will_be_refused` tests it.
