# Three fixes to watches and events did new harm

**Found by** a model tester of e8ad1fc9. None was released.

| How it showed | Cause | What became of it |
|---|---|---|
| Twenty new listeners a second pulled an object overseas from its writer | Each now waits for a read at the owner, and reads count as demand | A read that only listens does not count |
| Sixty watches of a method that timed out used up their tenant's CPU quota | A failed watch ran again every 3 s, for good | Partly mended: the pause grows to a thousand times the run, but the first 30 s still have refusals, so the script still fails. To try: one budget of retries for each tenant. A flat ten minutes was tried first, and failed the story in which a cheap method recovers within 4 s |
| While a caller's gateway was cut off three times for 1.5 s, 4% of transient calls got 200 and were never heard | A gateway's retry broadcasts nothing, even if its first try never arrived | Open. The old bug sent an event twice, which the manual rules out, and this loses one in a fault. To try: give a batch its attempt's id, and let listeners' nodes drop repeats |

Only the tester's scripts show these. They have no tests yet.
