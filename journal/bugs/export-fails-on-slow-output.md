# An export into a slow but steady pipe failed on a healthy cluster

Found by a model tester of the operator's tools, and reported as `export-fails-on-slow-output`.

**How it showed.** `roost export -` wrote 50 MB or more to a reader that took 50 to 250 kB/s. Within 2 to 4 minutes it failed with "no member that keeps the cut is left", in 7 runs of 7. One whose output was blocked ignored SIGTERM.

**Cause.** The output was written by blocking calls on the command's only thread. Meanwhile the other replies were not read, and timed out, and no signal was heard.

**Fix.** A thread of its own writes whole objects from a short queue, and a shard is asked for more only when its last answer is in that. The command now goes on renewing its cut while it waits, so it gives up by itself
on an output that has taken nothing for five minutes. The import had the same mistake with a slow input, and now [takes a pipe in whole first](damaged-pipe-rerun-keeps-damage.md).

**Test.** `an_export_goes_on_listening_while_its_output_waits` shows the cause. The failure itself takes minutes, so only the tester's script shows that.

**Cost.** Up to 32 more records in an export's memory.
