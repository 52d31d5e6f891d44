# A full tray stops its whole client thread

**Who found it.** A model that studied a collapse at full size.

**How it showed.** Once 1,024 of a client thread's calls waited for the driver, that thread slept until the next round. It wrote no answers, read no snapshots and saw no call of a high priority meanwhile.

**Cause.** That was its backpressure. A refusal could also hold the thread, since it took the core's lock to name a calm neighbour.

**Fix.** A round still takes 1,024 calls from each thread, and the rest wait in `hub/tray.rs`. That queue is shed as the others are: once it has stood for half a second, by rank, with one call in 32 spared.
The client thread does that itself, and says `gateway_busy`. A refusal only tries the core's lock.

| Option | |
|---|---|
| Refuse whatever finds the tray full | A burst, or a pause of 50 ms, would be refused |
| Refuse new calls while the tray is late | The backlog of the first half second would be served seconds late, ahead of payers |
| Stop reading the sockets | A call's rank is unknown until it is read |

**Cost.** A burst now waits parsed, where it waited in its socket. The node's limit of 50,000 calls bounds that.

**Tests.** Those of `tray.rs`, and `a_client_thread_never_waits_for_the_driver_whose_rounds_stay_short_and_take_it_all`, which would hang. It replaces a test that demanded the wait, and holds rounds to the same size.
