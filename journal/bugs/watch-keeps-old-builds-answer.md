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

- **What stayed in 0.2.0.** `Last-Event-ID: N` and `after` still skip version N, since a node cannot know which answer the client has. So a bare `EventSource` that reconnects by itself, and the clients of d031bd6, keep the old answer until the next write.
  A watch with no copy may say `current` for 10 s after its owner's upgrade.
- **Tests.** The story `a_watch_that_an_old_owner_first_answered_gets_the_new_builds_answer`, and "a watch takes a new build's answer for the version that it has" in each client. The node's passing on of such an update has no test of its own.
- **Cost.** One more run of the method as a watch starts, a poll every 10 s for each watch with no copy, and a hash of each answer. TypeScript receives one more answer at each connection. It first [repeated versions](watch-repeats-version-with-hash-map.md) of answers that had a `HashMap`. Not measured.

## The rest of it

**A resumed watch now always gets the present answer.** We had refused that as a broken promise. But the promise saved one event, and cost a wrong answer with no end.
`Last-Event-ID: N` now means what `Roost-Min-Version: N` does. Both clients of 0.2.0 already drop a version that they have, unless it differs.
An id that holds the answer's digest would save the repeat, but programs read the id as a version.

**A watch with no copy asks again when another process answers.** A build changes only with its process, so an owner's answer to a snapshot read names its process.
The watch that polls for all proves only those whose answers came from the same one. The poll every 10 s is gone.

| Option | Against it |
|---|---|
| Each watch always asks every 2 s | Five times the polls and handler runs for an idle object. It is kept for owners that name no process, which is until `finish-upgrade` |
| Go by the owner's site, or by a broken link | A node can restart and lead again within one poll, and a gateway that goes by a holder sees no break |
| Name the build | The core knows only its shapes, which a changed fee leaves alone. Naming the process costs one needless poll for each such watch at a failover |

Until `finish-upgrade`, a method that answers differently each time can repeat its version five times a second.

The tests are `watches_with_no_copy_ask_again_as_soon_as_another_build_owns_their_object`, `a_resumed_socket_watch_gets_the_present_answer_once` and `watchers_share_one_watch_and_resume_on_another_node`.
