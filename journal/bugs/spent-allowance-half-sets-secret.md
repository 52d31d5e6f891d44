# A refused `secret set` was stored all the same

Found by the model tester of the fixes to deploys.

**How it showed.** A deployer past [its allowance](deployer-has-no-limit.md) set a secret. The command failed, and a node that restarted used the new value while the others kept the old.

**Cause.** Storing the secret was free, and the change that tells the nodes was charged.

**Fix.** The secret is charged before it is stored. The news has an allowance of its own, twice as large, so it is still bounded and the command cannot spend it first.

**Test.** `a_deployer_past_its_allowance_is_refused_and_no_admin_or_other_tenant_is`.
