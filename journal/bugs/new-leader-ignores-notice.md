# A new leader began a change that needed a member which was stopping

Found by a model tester of [the notice of a clean stop](clean-restarts-race-a-stand-in.md). d031bd6 has it too.

**How it showed.** A site is dead, the leader restarts cleanly, and a member 240 ms away does so 1.4 s later. One to four shards then waited for the dead site, in 5 runs of 5.

**Cause.** A leader starts each follower's wait as if it had just heard it. For its first second it so counted the dead member and its own predecessor as running, and began a stand-in in spite of the notice.

**Fix.** A member that has never answered this leader does not count towards a change. It costs a new leader nothing, since it must hear a quorum to commit at all.

**Test.** None in CI. Three versions of a story, with 40 timings between them, all passed without the fix. We think that the far member must go on answering after its notice, as it does while
other shards have changes open. Only the tester's script shows it.
