# One hung disk holds a deploy for two minutes

**Open,** with no attempt and no test yet. A model tester of the fix to [other commands](hung-disk-fails-configuration-commands.md) found it on real processes. 0.3.0 has it too.

**How it showed.** With one node of five unable to save files, `roost deploy` printed nothing and succeeded after 121 s. With that node killed, it took 0.3 s.

**Cause,** by reading. `keep_file` waits with no deadline, so the node goes on saying that it is loading, and the command waits out its whole limit for it.
