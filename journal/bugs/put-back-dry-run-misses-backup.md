# Three commands misled the operator

A model tester of the operator's tools showed the first two, and found the third by reading. None has a cost, and nothing else was tried.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| `import --only` of two objects passed its dry run, overwrote the first, and was refused at the second | Only a whole import checked that a confinement fits the continuous backup | Both now make the one check, and so does `roost restore` | `no_import_brings_a_confinement_that_would_stop_the_backup` |
| `tenant set acme --requests-per-second 500` lifted the CPU quota of a tenant that had been removed | The command looked for the old quotas only among present tenants | It asks `quota_of`, as the nodes do | `a_tenant_that_is_added_again_keeps_the_quota_that_no_option_names` |
| `--fill-from` took a file of one class or tenant, and said that only the writes since its time were lost | The message assumed a whole export | It says what the file has, and that all other ids will be empty. The file is still taken, since it may be all that is left | The first of `continuous/lost_shards.rs` |
