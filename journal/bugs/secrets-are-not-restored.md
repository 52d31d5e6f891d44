# Secrets are unencrypted, and a restore lacks them

**Open,** with no attempt. Both follow from [the design](../deploys.md#secrets).

**Why it stays.** A key that every node can read would lie on the same disks as the secrets, so sealing them needs a key service, which Roost lacks.
Exports are not encrypted and are passed around, so secrets in them would leak. And a copy that is restored for a rehearsal would then charge real cards at once. A TypeScript effect whose secret is missing waits, so nothing is lost. And `roost resume` [names each missing one](../whole-or-shut.md).

**Tests.** `known_bug_a_restore_brings_secrets_back` and `known_bug_no_disk_has_a_secret_in_plain_text`.
