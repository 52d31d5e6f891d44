# Fenced nodes vouch for a restored folder (open)

A lead from a model tester's list. The model that fixed recovery showed it on real processes.

**How it shows.** A node stops cleanly while one member is dead. Two of its three attesters then freeze, and are declared lost and replaced. Later the node's *whole folder* is put back from that stop,
the two thaw, and the three reach no other node. They vouch for it, elect a leader, and a read gives version 1 where version 2 was acknowledged.

With only `data/` put back it is refused, since `charter.json` has the fence. It is also safe if either attester has restarted or seen the node's next start.

**Why it is open.** The three hold exactly what they would hold had nothing happened since the stop, and in that case the manual promises that they serve.

| Option | Why not |
|---|---|
| Need three vouchers | That closes it, and ends the promise: a dead site and two clean restarts leave two. |
| Let attesters forget after some minutes | The script takes 30 s. It narrows the case, and a long restart beside a dead site would need an operator. |
| Tell the fenced nodes | Done, for those that answer. These do not. |

**Tests.** `fenced_attesters_do_not_confirm_old_data` passes. `known_bug_fenced_attesters_confirm_a_whole_old_folder` is expected to fail.
