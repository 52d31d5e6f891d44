# A failover at peak took 900 ms for 5 s after the network had seemed full

Found by a model, in a full-size run with a site lost. [The journal of that work](../a-lost-site-at-peak.md) has the figures.

**How it showed.** In some runs every shard of the lost site waited 910 ms for its next leader, and in others about 300. The long ones left over three times the backlog, which the survivors shed.

**Cause.** A leader that spared the network asked for the longest promise, and sparing lasts 5 s. Setting up a million objects starts it on some nodes, by chance. So can any burst.

**Fix.** That rule is deleted. A promise already has three of the quorum's round trips as its margin, and a queue lengthens those.

**Cost.** A shard that is busy but seldom written sends renewals on a full network too. Thirty simulated pairs, on five caps of the network, had the same number of failovers with and without the rule.

**A wrong guess.** I suspected the like rule for a leader that is overworked. Logs showed that no leader was, so that rule stays.

**Test.** `a_network_that_was_full_deposes_no_leader_and_does_not_make_promises_the_longest`: an orphan waits 560 to 670 ms, where it waited 905 to 910.
