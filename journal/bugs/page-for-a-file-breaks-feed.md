# One proxy's page ended the feed, which reported a gap

Found by a model tester of clients and connectors.

**How it showed.** One download from a whole bucket was answered with a page and the status 200. `--follow` exited, spoke of a gap and advised `--resync`, which would have skipped changes. An export called the sound file damaged.

**Cause.** One read that could not be unsealed made a file bad for that reader's life. Listings left it out, and the hole looked like a gap.

**Fix.** Damage takes three reads in a row, for every reader. A hole that only a bad file makes is named, and `--follow` tries again with a new reader. That also covers a listed file that a lagging replica says is missing.

**Test.** `one_bad_answer_is_read_again_and_a_file_that_stays_bad_is_named_and_no_gap`.

**Cost.** At a file that is truly damaged, `--follow` now waits and says so, where it exited.
