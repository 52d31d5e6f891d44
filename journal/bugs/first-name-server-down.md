**Open.** While the first of two name servers is down, no link can be opened.

Covers `libraries/first-name-server-down`. Found by the model tester of libraries.

**How it shows.** Every name resolved after glibc's 5 s. After a blink of 4 s, every write got 503 until the first server was back.

**Cause.** The lookup is inside the dial's 3 s, its late answer is thrown away, and no address is kept. Larkspur's payments have the same limit (read, not run).

**A fix.** As for [a silent name](one-silent-name-stops-cluster.md). A node that has just started has no last address, so it must also use a late answer.

**Test.** `known_bug_links_open_though_lookups_take_five_seconds`.
