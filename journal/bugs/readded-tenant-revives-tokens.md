# Adding a removed tenant again made its old tokens good

Found by a model tester of the operator's tools.

**How it showed.** After `tenant remove` and `tenant set`, a server's token from before the removal wrote again.

**Cause.** A node asked only whether the token's tenant exists now. The cluster's own key had signed the token, and nothing in it said when.

**Fix.** `roost token` writes `iat`. Before it adds a removed tenant, the command records its time, and nodes refuse that tenant's tokens that are older or have no date. A node refuses to add the tenant without that record.
A tenant's own keys are exempt, since they go with it and come back only by an order.

**Not done.** To demand a new cluster key first would end every other tenant's tokens too.

**Cost.** Such a tenant needs new tokens, and cannot be added during an upgrade. The rule is as good as the operators' clocks agree. A tenant that 0.3.0 added again keeps its old tokens.

**Test.** `a_tenant_that_is_added_again_admits_only_new_tokens`. It was not run without the fix, but the tester's script was.
