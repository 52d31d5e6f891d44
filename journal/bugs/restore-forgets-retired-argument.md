# A restore forgot that an argument was retired

A model tester found it, on real processes.

**How it showed.** A timer with a retired argument ran in the old cluster, and was kept as `unsupported` in the restored one.

**Cause.** The record of shapes left such arguments out of an import, since they may be in use in the importing cluster.

**Fix.** The command retires each one that no build of this cluster has had, by the ordinary change, which 0.5.0 applies alike. See [the design](../whole-or-shut.md).

**Cost.** None.

**Test.** `blocks_and_retired_arguments_come_back_and_resume_names_what_does_not`.
