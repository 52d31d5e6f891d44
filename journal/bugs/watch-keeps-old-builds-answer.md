# After a deploy, open watches kept the old build's answer

Found by a model tester of the clients. d031bd6 has it too.

- **How it showed.** A rolling deploy changed a fee in a read-only method. 23 s later both clients' watches showed 4600 and `current`, while a read gave 5200 at the same version.
- **Cause.** Every layer took a version for the name of an answer. Both clients dropped the new build's answer when they reconnected. Reading the core showed a second path: a watch's first answer often comes from the owner, which may still run the old build, and the node never asked again.
- **Fix.** A version may come again if its answer differs.
  - Both clients take such an answer from their feed, and never from a read beside it, which could be an older build's. TypeScript now resumes from the version before its own.
  - A node works a polled answer out again once it has a copy. With none, each watch asks again after 10 s.

| Option | Against it |
|---|---|
| A deploy raises every object's version | A write for each object. And a copy on a new node answers with new code before its owner is upgraded |
| Nodes say which build they run, and clients start over | Raw clients would need it too, and the answer may be the owner's, not the gateway's |
| Nodes ignore `Last-Event-ID` | It breaks a documented promise for every reconnection, to mend a rare one |

- **What stays.** `Last-Event-ID: N` and `after` still skip version N, since a node cannot know which answer the client has. So a bare `EventSource` that reconnects by itself, and the clients of d031bd6, keep the old answer until the next write.
  A watch with no copy may say `current` for 10 s after its owner's upgrade.
- **Tests.** The story `a_watch_that_an_old_owner_first_answered_gets_the_new_builds_answer`, and "a watch takes a new build's answer for the version that it has" in each client. The node's passing on of such an update has no test of its own.
- **Cost.** One more run of the method as a watch starts, a poll every 10 s for each watch with no copy, and a hash of each answer. TypeScript receives one more answer at each connection. It first [repeated versions](watch-repeats-version-with-hash-map.md) of answers that had a `HashMap`. Not measured.
