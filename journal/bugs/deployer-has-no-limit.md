# A deployer could add deploys and files without limit

Known at 0.3.0, from reading.

**Cause.** Each file and each change had a greatest size, but nothing counted them. Every node keeps every change.

**Fix.** A tenant's deployers may upload 1 GiB and ask for 4 MiB of changes in an hour. A small one counts as 256 KiB or 4 KiB, which limits their number too. Admins have no limit.
A count at each node would be multiplied by the nodes, so the allowance is an object.

**What stays.** It limits a rate, so the configuration can still grow by 4 MiB an hour for each tenant. Nothing is counted until the upgrade from 0.3.0 is finished, since its nodes lack the class.

**Cost.** One more write before each upload and each change of a deployer's.

**Tests.** `a_deployer_past_its_allowance_is_refused_and_no_admin_or_other_tenant_is` on real nodes, and a test of the hour in `allowances.rs`. None uploads a whole GiB.
