# People behind a proxy are told to wait a minute

**Who found it.** The model that wrote [the rule](../priorities.md), which listed it as a known issue.

**How it showed.** A connection with over 16 refusals a second counted as a flood, whose calls are asked back over up to 60 s. A proxy's connection carries many people's calls.

**Fix.** Only the calls of a server, and those of the lowest rank, are counted by their connection. A user or an address with over 16 calls a second has that rank. Everybody else is asked back as a person is, within 10 s at most.

**Cost.** A crowd of people comes back sooner. Those whom a server calls for under its own token still look like one flood, and so do calls of a low priority.

**Test.** `people_who_share_a_proxys_connection_are_asked_back_soon_and_a_greedy_one_late`.
