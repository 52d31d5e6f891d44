# A node began to stop, and nobody knew why

**Who found it.** A model, in [one run at full size](../cheaper-methods.md). The log was not kept.

**Cause. Not found.** Three things begin an orderly stop: SIGTERM or SIGINT, `roost remove`, which sends the node SIGTERM, and a restart after a handler's crash. The last logs a warning first.
The instrument sends nodes only SIGKILL, and no load can cause the other two. So it was a crash whose warning was missed, or a signal from another process on that shared machine.

**Fix.** The line `stopping` now says why, with the id of the process that sent the signal.

**Test.** `a_stopping_node_logs_who_asked_it_to`.
