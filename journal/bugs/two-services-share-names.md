# Two sign-in services of a tenant shared their users' names

Found by a model tester, on real processes.

**How it showed.** By reading: only `sub` names a user, so user 123 of one service owned the objects and keys of user 123 of another. Only the manual said so.

**Cause.** `key add` took any number of services.

**Fix.** It refuses a second one, counting those that were removed, until `--accept shared-names`. A service is known by its issuer, or else by its URL. A prefix for the newcomer's names would need no such word, but a service that only moves to another address would lose all its users' objects with no error.

**What stays.** Nodes do not keep the names apart, and pairs that are already registered are not asked about.

**Test.** `a_second_sign_in_service_shares_the_firsts_names_only_if_that_is_accepted`.
