# One hung disk held a deploy for two minutes

A model tester of the fix to [other commands](hung-disk-fails-configuration-commands.md) found it on real processes. 0.3.0 has it too.

**How it showed.** With one node of five unable to save files, `roost deploy` printed nothing and succeeded after 121 s. With that node killed, it took 0.3 s.

**Cause.** The node went on saying that it was loading, and the command waited out its whole limit for it.

**Fix.** Once enough nodes are ready, the rest get as long again and 10 s more. A deadline on the node's own writes would have missed other places at which a load can hang, and nodes of 0.3.0.

**That was not enough.** The test then failed when the command happened to ask the hung node to record the deploy, which loads the release too. That node now answers 503 after 4 s, and the command tries another.

**Cost.** Such a deploy still takes over 10 s. A node that is merely that slow is named as absent, and its objects wait until it has loaded the release.

**Test.** `a_deploy_does_not_wait_out_a_hung_disk`.
