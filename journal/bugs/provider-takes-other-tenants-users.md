# One tenant's sign-in service could take another's users, or shut them out

Found by a model tester, on real processes.

**How it showed.** Two tenants' sets had one audience, and only one had an issuer. The rival's service published a copy of the shop's key. If the shop's set held it too, all its users got 401. If not yet, or no longer, their writes were confirmed in the rival's tenant.

**Cause.** Signatures decided the tenant, and a service can publish any public key.

**Fix.** The audience and the issuer decide, and `key add` refuses an overlap. [One token, one tenant](../one-token-one-tenant.md) has the options, and what becomes of sets that are already there.

**Cost.** Two such sets with no issuer, which worked under 0.5.0, now admit nobody. The changelog has the step.

**Tests.** `what_a_service_publishes_never_decides_which_tenant_a_token_is_for` and `no_key_or_set_is_added_that_could_match_another_tenants_tokens`. They replace half of a test that expected both tenants to be shut out.
