# A watch of a hash map repeated its version

Found by a model tester of the fix for [old builds' answers](watch-keeps-old-builds-answer.md). No release has it.

- **How it showed.** With no write and no deploy, a watch with no copy got one version 119 times in 24 s, and a TypeScript watch got it twice.
- **Cause.** Nodes and both clients compared answers by their bytes, and each run writes a hash map or set in another order. And the watch that polls for all compared each poll's answer, five times a second.
- **Fix.** All three compare answers in a way that ignores the order of members and items. A polled answer is compared with another poll's only after 10 s, so a method that varies in some other way repeats no faster than that.

| Option | Against it |
|---|---|
| Write results in one order, as arguments are | An owner of d031bd6 does not, and a list that is collected from a hash map would still vary |
| Repeat a version only when the build has changed | Neither an owner's answer nor a gateway's says which build made it |

- **What stays.** JSON does not tell a set from a list. So a deploy that changes only the order of an answer reaches an open watch at the next write. That was [later mended](watch-misses-new-order.md).
- **Tests.** The story `a_watch_of_a_hash_map_gets_each_version_once`, one in each client, and those of `unordered.rs`.
- **Cost.** The digest looks at each byte of a watched answer, and TypeScript sorts its parts. Not measured.
