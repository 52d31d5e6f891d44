# A shard that needs the vote of a slow site elects no leader

**Open.** Found by a model tester of purchases, on real processes.

**How it shows.** With one site's round trips at 500 ms, only 5 of 20 shards served after a power cut, for the whole minute watched. At 350 ms all did.

**Cause,** by reading. `on_vote_reply` ignores a pre-vote that took over 1.5 times `vote_time`. That grows only with failed terms, and no term begins until a pre-vote succeeds.

**A fix to try.** Count a late pre-vote once some rounds have failed without it.

**Test.** `known_bug_a_shard_that_needs_the_vote_of_a_slow_site_elects_a_leader`.
