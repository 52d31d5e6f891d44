# A stalled payment server ended a node that may open few files

Covers `storage/out-of-descriptors`. Found by the model tester of storage.

**How it showed.** With a limit of 1,024 files and 2,000 orders in checkout, a node exited with 74: "cannot write a checkpoint: Too many open files". Its data was kept.

**Cause.** Only clients' connections had a budget. A quarter of the limit was left for 1,024 effects, 256 open tables and the links, and any error of the disk ends the process.

**Fix.** `descriptors.rs` shares the limit out: half, up to 4,096, is kept from clients. Effects get a quarter of that and tables a sixteenth. The backlog of effects shrinks with their places, so its last one starts no later.

**Set aside.** Making effects wait for a socket in the driver: the wait would count against their 10 s, and fail payments that were never tried. Retrying the disk's call: a store that has failed a write must be opened again.

**Cost.** At a limit of 1,024 a node takes 512 connections, not 768, and runs 128 effects at once. From 16,384 nothing changes. A handler that opens many sockets itself can still use them up.

**Test.** `a_stalled_payment_server_ends_no_node`, which was expected to fail.
The tester's script says that it proved nothing whenever no node ends. A copy that counts the checkpoints instead holds.
