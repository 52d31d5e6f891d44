# Routine bases gave a backup gaps on a link with room for its load

Found by a model tester of the operator's tools.

**How it showed.** One shard filled half of a shared link of 8 Mbit/s. When the others' bases fell due, its log passed 64 MiB.

**Cause,** by reading. Every node uploaded a base at full speed, so the log got a sixth of the link.

**Fix.** A base that ends no gap rests nine times as long as each part took beyond a second. One that ends a gap has a turn of its own, and takes no such rest.

**Rejected.** Pausing while a log is behind, since that log is on another node.

**Cost.** On a narrow link, a base takes up to ten times as long, and keeps its view of old rows meanwhile. By reasoning, some dozens of nodes on one such link could still crowd a log out.

**Test.** None in the repository, since it needs minutes of a narrow link.
