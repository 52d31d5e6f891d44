# A follower said "current" while it could not read its entries

Found by a model tester.

**How it showed.** More entries came than the list's end holds, and the read of the page got 429 for 25 s. Both clients said `current` throughout.

**Cause.** A follower's status was that of its watch of the list's end, which was healthy.

**Fix.** A page that has been wanted for as long as a watch may lag its session stalls the follower, until the page comes. In Rust that time runs on through dropped calls of `next`, and a failed read stalls it at once.

**Options.** To stall at every read of a page would flash a banner at each burst.

**Cost.** A timer for each page.

**Tests.** `a follower is stalled while it cannot read a page`, `a_follower_whose_page_does_not_come_is_stalled_though_its_watch_is_fed`.
