**Open.** A stalled payment server ends a node that may open few files.

Covers `storage/out-of-descriptors`. Found by the model tester of storage.

**How it shows.** With a limit of 1,024 files and 2,000 orders in checkout, a node exited with 74: "cannot write a checkpoint: Too many open files". Its data was kept. The systemd unit raises the limit far enough.

**Cause.** Only clients' connections have a budget. A quarter of the limit is left for 1,024 effects, 256 open tables and the links, and any error of the disk ends the process.

**A fix.** One budget, in which the disk comes first.

**Test.** `known_bug_a_stalled_payment_server_ends_no_node`, with a limit of 256 so that fewer orders reach it.
