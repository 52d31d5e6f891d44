# `resume` takes a key that has lost its terms

**Open.** A model tester found it, on real processes of a build of 0.6.0. 0.5.0 checked no keys at all.

**How to show it.** Export a tenant whose key has `--audience`, `--issuer` and `--servers`, and import it. Add the key with none of them, as `resume` advises. `resume` then exits 0. The tenant's users and servers get 401, and a token of another issuer and audience gets 200.

**Cause.** `TenantSetup::missing_from` compares keys by id alone, though the file has their terms. By reading, key sets are compared without their issuer.
